package agent

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (a *testAgent) CanResend(string) bool { return a.canResend }

func (*testAgent) WaitForResend(context.Context, string) error { return nil }

// The cell keeps its actions here, as if the client had sent them again.
func TestHolderContinuesFromOutboxAfterRestoreFromArchive(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder, standby := f.startAgent(func(a *testAgent) { a.canResend = true }), f.startAgent()
		windowCount := len(f.requireCurrent(testCluster, 1, 0).LostWindows)
		archivedLeases := f.leases.Freeze()()
		f.commitNodes(3, time.Second)
		holder.isDisconnected.Store(true)
		standby.isDisconnected.Store(true)
		f.commitNodes(30, 10*time.Second)
		f.store.CompactHistory()
		require.NoError(t, f.leases.Restore(archivedLeases))
		standby.isDisconnected.Store(false)
		holder.isDisconnected.Store(false)
		require.Len(t, f.requireCurrent(testCluster, 1, 0).LostWindows, windowCount)
	})
}

// TestOpenBugLeaseMissingFromArchiveDiscardsBuffer is an expected failure. The archive ends before the cluster's first lease.
func TestOpenBugLeaseMissingFromArchiveDiscardsBuffer(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		archivedLeases := f.leases.Freeze()()
		holder := f.startAgent(func(a *testAgent) { a.canResend = true })
		windowCount := len(f.requireCurrent(testCluster, 1, 0).LostWindows)
		holder.isDisconnected.Store(true)
		f.commitNodes(30, 10*time.Second)
		require.NoError(t, f.leases.Restore(archivedLeases))
		holder.isDisconnected.Store(false)
		f.committed = nil
		require.Greater(t, len(f.requireCurrent(testCluster, 2, 0).LostWindows), windowCount, "the bug is fixed")
	})
	t.Skip("expected failure: the commits of the outage are in a lost window")
}
