package feature

// IncidentGroups makes the incidents of one rule and actor in several clusters page as one group. A node of an earlier
// release would page for each, and so number the notifications differently.
const IncidentGroups Gate = Release030
