package feature

// StagedTransfers makes the target of a move keep the parts of a cluster's state, and the epochs of its verdicts, in its stores
// until they are complete. A node of release 0.2.0 expects the former in the cluster's file, and the latter in one command.
const StagedTransfers Gate = Release030
