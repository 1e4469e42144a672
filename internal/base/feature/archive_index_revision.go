package feature

// ArchiveIndexRevision2 marks the indexes of the archive that have each entry exactly once, and rebuilds the others. A
// writer of an earlier release does not see those names, so it would replace their files.
const ArchiveIndexRevision2 Gate = Release031
