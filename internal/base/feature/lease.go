package feature

// FastTakeover lets a standby agent read its lease several times a second. A node of release 0.2.0 commits each such read.
const FastTakeover Gate = Release030

// FurtherKinds lets an agent follow kinds that release 0.2.0 does not. The cursor in the lease has a digest of all followed
// objects, so an agent could not continue the chain of that release with them.
const FurtherKinds Gate = Release030
