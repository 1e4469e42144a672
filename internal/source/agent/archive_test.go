package agent

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func (a *testAgent) CanResend(string) bool { return a.canResend }

func (a *testAgent) CanResendSince(context.Context, string, time.Time) (bool, error) {
	time.Sleep(2 * renewInterval) // The client asks the cell.
	return !a.hasDroppedFirstBatch, nil
}

func (*testAgent) WaitForResend(context.Context, string) error { return nil }

// The cell keeps its actions here, as if the client had sent them again.
func TestHolderContinuesFromOutboxAfterRestoreFromArchive(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder, standby := f.startAgent(enableResend), f.startAgent()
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

// loseLease commits during an outage of the cell, after which that has no lease. The agents reconnect in their order, delay apart.
func (f *fixture) loseLease(delay time.Duration, agents ...*testAgent) {
	for _, running := range agents {
		running.isDisconnected.Store(true)
	}
	f.commitNodes(30, 10*time.Second)
	f.store.CompactHistory()
	require.NoError(f.t, f.leases.Restore(nil))
	for _, running := range agents {
		running.isDisconnected.Store(false)
		time.Sleep(delay)
	}
}

func enableResend(a *testAgent) {
	a.canResend = true
	a.hasArchive.Store(true)
}

func disconnectAgent(a *testAgent) { a.isDisconnected.Store(true) }

// The archive ends before the cluster's first lease.
func TestHolderContinuesFromOutboxIfArchiveLacksLease(t *testing.T) {
	for standbyCount := range 3 {
		t.Run(fmt.Sprint("standbyCount=", standbyCount), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				agents := []*testAgent{f.startAgent(enableResend)}
				for range standbyCount {
					agents = slices.Insert(agents, 0, f.startAgent())
				}
				windowCount := len(f.requireCurrent(testCluster, 1, 0).LostWindows)
				f.loseLease(2*takeoverTimeout, agents...)
				require.Len(t, f.requireCurrent(testCluster, 1, 0).LostWindows, windowCount)
			})
		})
	}
}

func TestHolderContinuesIfStandbyTakesMissingLeaseBetweenTwoSwaps(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder, standby := f.startAgent(enableResend), f.startAgent()
		windowCount := len(f.requireCurrent(testCluster, 1, 0).LostWindows)
		f.loseLease(2*callRetryInterval, holder, standby)
		require.Len(t, f.requireCurrent(testCluster, 1, 0).LostWindows, windowCount)
	})
}

func TestMissingLeaseLeadsToSnapshotIfNoAgentResendsChain(t *testing.T) {
	for _, isHolderStopped := range []bool{false, true} {
		t.Run(fmt.Sprint("isHolderStopped=", isHolderStopped), func(t *testing.T) {
			runFixture(t, func(_ *testing.T, f *fixture) {
				holder := f.startAgent(enableResend, func(a *testAgent) { a.hasDroppedFirstBatch = true })
				agents := []*testAgent{f.startAgent(), holder}
				f.requireCurrent(testCluster, 1, 0)
				if isHolderStopped {
					holder.isDisconnected.Store(true)
					agents[0].isDisconnected.Store(true)
					_ = holder.stop() // It cannot release the lease.
				}
				f.loseLease(reconnectionTimeout/2, agents...)
				// A snapshot needs a revision that no former holder can have used.
				f.commitNodes(2, convergenceTime)
				f.committed = nil
				f.requireCurrent(testCluster, 2, 0)
			})
		})
	}
}

func TestAgentThatStartsDuringOutageWaitsForHolderIfArchiveLacksLease(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, reconnectionTimeout - 5*time.Second} {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				holder := f.startAgent(enableResend)
				windowCount := len(f.requireCurrent(testCluster, 1, 0).LostWindows)
				f.loseLease(delay, f.startAgent(disconnectAgent), holder)
				require.Len(t, f.requireCurrent(testCluster, 1, 0).LostWindows, windowCount)
			})
		})
	}
}

func TestFirstSnapshotAfterOutageWaitsOnlyIfCellHasArchive(t *testing.T) {
	for _, hasArchive := range []bool{false, true} {
		t.Run(fmt.Sprint("hasArchive=", hasArchive), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.hasArchive.Store(hasArchive)
				f.startAgent(disconnectAgent).isDisconnected.Store(false)
				time.Sleep(5 * time.Second)
				f.commitNodes(3, time.Second)
				require.Equal(t, hasArchive, f.getRecord(testCluster).snapshotCount == 0)
				f.requireCurrent(testCluster, 1, 0)
			})
		})
	}
}

func TestAgentThatStartsAfterRestoreWaitsForHolder(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder := f.startAgent(enableResend)
		windowCount := len(f.requireCurrent(testCluster, 1, 0).LostWindows)
		disconnectAgent(holder)
		f.commitNodes(30, 10*time.Second)
		f.store.CompactHistory()
		require.NoError(t, f.leases.Restore(nil))
		f.restoreTime.Store(time.Now().UnixNano())
		f.startAgent()
		time.Sleep(api.RestoreGracePeriod - 5*time.Second)
		holder.isDisconnected.Store(false)
		require.Len(t, f.requireCurrent(testCluster, 1, 0).LostWindows, windowCount)
	})
}
