package feature

// StormBlocks stores the alerts of a storm as S2 runs. Nodes fetch each other's blocks, and one of release 0.3.0 reads
// only Zstandard frames.
const StormBlocks Gate = Release031
