// Package invariants has the assertions of the product. Replicas run the same code, so their digests cannot reveal a
// logic error, but an assertion can.
//
// Assert runs in every build. A check that costs more than the operation it guards belongs under "if Enabled", which
// the build tag "invariants" turns on for the model tests and the simulation.
package invariants

// Assert panics with message unless condition is true. It is inlined, so a constant message costs nothing.
func Assert(condition bool, message string) {
	if !condition {
		panic("invariant violated: " + message)
	}
}
