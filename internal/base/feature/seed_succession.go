package feature

// SeedSuccession lets a cell without a copy of the directory record the successor of the directory in its file. A node of
// release 0.3.0 would ignore that command.
const SeedSuccession Gate = Release031
