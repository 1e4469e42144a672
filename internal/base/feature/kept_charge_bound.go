package feature

// BoundedKeptCharges bounds the charges that a holder keeps from the edits of its record. Before it, each edit of a pod's
// annotation could add to the ledger until the pod ended.
const BoundedKeptCharges Gate = Release031
