// Package bubble runs a synctest bubble so that the race detector cannot crash in it.
package bubble

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// RunTest is synctest.Test for a bubble in which several goroutines receive from timers. t must not be parallel.
//
// In Go 1.26 the timers of a bubble share one context of the race detector, and a goroutine that receives from an
// expired timer runs it on its own thread. Two such threads corrupt that context, so a race build uses one.
func RunTest(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if isRaceBuild {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}
