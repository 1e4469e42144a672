package feature

// SharedSilenceCopies gives the clusters that have moved here one copy of a silence of all clusters, which ends with its
// original, and lets a move exceed the limit of silences. A node of release 0.3.0 would apply that copy to every cluster.
const SharedSilenceCopies Gate = Release031
