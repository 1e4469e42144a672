package feature

// LaterEpochPages pages for the versions before the first snapshot of a later epoch, unless that snapshot is marked as replayed.
// A node of an earlier release would open no incident, and would omit the mark from its results.
const LaterEpochPages Gate = Release031
