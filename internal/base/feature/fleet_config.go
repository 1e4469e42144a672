package feature

// OneFleetConfig ends changes to the configuration of a single cell of a fleet, lets cells with equal configurations share
// theirs, and gives that one revision in every cell. A node of an earlier release would still change and count its cell's own.
const OneFleetConfig Gate = Release030
