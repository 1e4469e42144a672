package feature

// AlertCopyEnds records where a new directory's copy of a removed cell's alerts will end. Before it, the first part of the copy
// read as all of them.
const AlertCopyEnds Gate = Release031
