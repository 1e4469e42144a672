package feature

// UnlistedFindings bounds the conditions that own rules add in one step, and counts the further ones in a single condition for
// each rule. Before it, one snapshot or one change of a namespace could add a condition for every object and rule.
const UnlistedFindings Gate = Release031
