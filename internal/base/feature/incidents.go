package feature

// IncidentGroups makes the incidents of one rule and actor in several clusters page as one group. A node of an earlier
// release would page for each, and so number the notifications differently.
const IncidentGroups Gate = Release030

// UnreachableCells lets a cell page for another that does not answer. A node of an earlier release would ignore the command.
const UnreachableCells Gate = Release030

// ResentBreachPages sends an incident again, under a new key, if a breach has recurred in it and an unknown predecessor of
// the cell may have resolved it.
const ResentBreachPages Gate = Release030
