package feature

// LoneStrays retracts the actions behind a gap, if their source sends no heartbeats and has stopped. Before it, one misaddressed request made
// all versions below it a lost window, in which the source's own actions were unchecked.
const LoneStrays Gate = Release031
