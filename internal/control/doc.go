// Package control defines the control log: the entries that order the tenant logs into cuts, commit each cut's
// result exactly once, and carry whatever depends on a clock or a person.
//
// The package is pure. State is a function of the committed entries alone, so it is equal on every node. Planner
// decides what the leader proposes, and nothing that it proposes counts before State has accepted it.
// docs/formats/control-log.md describes the encoding.
package control
