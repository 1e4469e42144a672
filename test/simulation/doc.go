// Package simulation runs whole cells in one process: the real node code on a simulated clock, network and disk, fed
// by a simulated fleet whose ground truth is known. A seed determines a run. docs/internals/simulation.md has the commands.
package simulation
