package feature

// FastTakeover lets a standby agent read its lease several times a second. A node of release 0.2.0 commits each such read.
const FastTakeover Gate = Release030
