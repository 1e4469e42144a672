package feature

// Archive allows archive.url, and with it the state machine of the archive's cursor and the incident archive-behind. An
// earlier release would drop all three from its checkpoints.
const Archive Gate = Release030
