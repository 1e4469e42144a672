package feature

// LargeSegments gives the retention segments of a cell with many clusters a least size. Data expires by segment, so a node
// of release 0.2.0 would keep other verdicts than its peers.
const LargeSegments Gate = Release030
