package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// commitDiscardedNode commits an action that the cell acknowledges and does not keep, as if it were restored from a
// backup with the present lease.
func commitDiscardedNode(f *fixture, a *testAgent) {
	a.discardsBatches.Store(true)
	f.commitNodes(1, 2*time.Second)
	a.discardsBatches.Store(false)
}

func TestActionsThatCellLostAreSentAgain(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		a := f.startAgent()
		windowCount := len(f.requireCurrent(testCluster, 1, 0).LostWindows)
		commitDiscardedNode(f, a)
		f.commitNodes(3, time.Second)
		require.Len(t, f.requireCurrent(testCluster, 1, 0).LostWindows, windowCount)
	})
}

func TestLostSnapshotIsReplaced(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		commitDiscardedNode(f, f.startAgent(func(a *testAgent) { a.discardsBatches.Store(true) }))
		f.committed = nil
		time.Sleep(snapshotPollCount * statusInterval)
		f.requireCurrent(testCluster, 1, 0)
	})
}
