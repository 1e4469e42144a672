package feature

// IncompleteArrivals makes a cell record that it has a cluster's ledger from a move, but not yet its incidents. Without
// it, a restore from a backup of that moment continues the ledger without its verdicts and incidents.
const IncompleteArrivals Gate = Release030
