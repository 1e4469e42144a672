// Package feature names the behaviors that depend on a cell's feature version.
//
// A cell is upgraded one node at a time, and every node evaluates every action. So whatever changes a verdict, a stored
// format or a message must wait until every member understands it, and the replay of an older log must repeat the older
// behavior. Each such change declares a Gate in this package, in the file of its subject, with its reason. Code asks
// Version.Has for that gate, and never compares version numbers.
package feature

// Version is a feature version. The zero value is that of no cell, as in an offline check, and has every gate.
type Version uint64

// Gate is a behavior. Its value is the first Version that has it.
type Gate Version

// The feature version of each release.
const (
	Release010 = 1
	Release020 = 2
	Release030 = 3
	Release031 = 4
)

// Has reports whether gate is active at v.
func (v Version) Has(gate Gate) bool { return v == 0 || v >= Version(gate) }
