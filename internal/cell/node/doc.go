// Package node assembles one member of a cell from its logs, its pipeline and its checkpoints.
//
// A Node runs on the platform.Platform that it is given, so the same code serves in production and in a simulated
// cell. Its exported methods are safe for concurrent use. A method that takes a context blocks, and must not be
// called on the loop or a worker. A method whose name ends in Async returns at once and later calls done on the loop.
package node
