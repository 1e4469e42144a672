package feature

// Grants adds a key, a grant and terms to the state machine of the directory. An earlier release would drop them from its
// checkpoints, and would assign a new cluster without the directory.
const Grants Gate = Release030
