package feature

// ArchiveIndexLag opens an incident archive-behind for the index of the archive. An earlier release would take its command
// for one about the logs.
const ArchiveIndexLag Gate = Release031
