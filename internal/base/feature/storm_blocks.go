package feature

// StormBlocks stores the alerts of a storm as S2 runs, with fewer index entries. Nodes fetch each other's blocks, and one
// of release 0.3.0 reads neither.
const StormBlocks Gate = Release031
