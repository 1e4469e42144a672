package feature

// AutomaticBalancing adds a switch to the directory's layout. An earlier release would drop it from its checkpoints, and
// reports no utilization.
const AutomaticBalancing Gate = Release030
