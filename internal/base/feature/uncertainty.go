package feature

// UncertainVerdicts lets a check state that its input fits both a safe history and a violation. Without it, the ledger
// selects one of them, and so either misses a page or alerts without saying that the alert can be false.
const UncertainVerdicts Gate = Release030
