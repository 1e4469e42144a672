package feature

// LoneStrays retracts a single action behind a gap, if its source sends no heartbeats. Before it, one misaddressed action made all
// versions below it a lost window, in which the source's own actions were unchecked.
const LoneStrays Gate = Release031
