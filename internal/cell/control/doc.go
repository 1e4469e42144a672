// Package control defines the control log, which publishes each cluster's results exactly once and carries the cell's
// commands.
//
// The package is pure. State is a function of the committed entries alone, so it is equal on every node. Any node may
// propose any entry at any time, and an entry can commit twice or long after its proposer gave up. Every part of an
// entry is therefore a compare-and-set. docs/internals/formats/control-log.md describes the encoding.
package control
