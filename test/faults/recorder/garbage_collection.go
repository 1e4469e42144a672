package recorder

import (
	"runtime"
	"runtime/debug"
)

// gcPercent lets the recorder run for about half a minute at the reference load between two collections.
const gcPercent = 400

// CollectGarbage collects now, so that the process does not during the measurement that follows. Marking the simulated
// fleet occupies every core for up to a second, which delays the recorder and any node on the same machine.
func CollectGarbage() {
	debug.SetGCPercent(gcPercent)
	runtime.GC()
}
