package feature

// UnknownNodeGap has the ledger state a coverage gap while pods are bound to a node that was not published.
const UnknownNodeGap Gate = Release031
