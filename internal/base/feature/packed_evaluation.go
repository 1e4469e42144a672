package feature

// PackedEvaluation stores a large configuration in a cluster's file once, as a compressed record of its own. Before it, each
// file had two copies in its JSON, which every checkpoint encoded and every restart parsed.
const PackedEvaluation Gate = Release031
