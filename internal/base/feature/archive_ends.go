package feature

// ArchiveEndMarkers writes an end marker after each segment of the archive. A leader of an earlier release writes none, so
// a restore could take an old marker for the end of the logs.
const ArchiveEndMarkers Gate = Release031

// ArchiveFollowerUploads lets a leader that lacks the logs after the archive's cursor ask the followers to upload them. An
// earlier release would refuse the command.
const ArchiveFollowerUploads Gate = Release031

// ArchiveTimelineHandover keeps the node's DataLossID in the archive's cursor. A cell that takes a new term without a loss
// of data then completes its former timeline. An earlier release would drop the field from its checkpoints.
const ArchiveTimelineHandover Gate = Release031
