package feature

// DirectorySuccession lets a cell take over the directory from a lost one. An earlier release would drop the former
// directories from the cell map, and would answer as a directory that it has not rebuilt.
const DirectorySuccession Gate = Release030
