package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStandbyReplacesHolderThatCannotDeliver(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder := f.startAgent()
		f.startAgent()
		expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
		holder.blocksBatches.Store(true)
		revision := f.commitOvercommit()
		time.Sleep(stalledProofAge + 2*time.Second)
		require.Equal(t, []int64{revision}, f.listAlertVersions())
		require.Equal(t, expectedWindows, f.requireCurrent(testCluster, 1, 0).LostWindows)
	})
}

func TestStandbyReplacesHolderThatCannotDeliverItsSnapshot(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.commitNodes(1, 0)
		f.committed = nil
		f.startAgent(func(a *testAgent) { a.blocksBatches.Store(true) })
		f.startAgent()
		revision := f.commitOvercommit()
		time.Sleep(snapshotStallFactor * stalledProofAge)
		require.Equal(t, []int64{revision}, f.requireCurrent(testCluster, 1, 0).listAlertVersions())
	})
}

func TestTakeoversBackOffWhileCellRefusesEveryAgent(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		agents := []*testAgent{f.startAgent(), f.startAgent()}
		expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
		for _, refused := range agents {
			refused.blocksBatches.Store(true)
		}
		holders := map[string]bool{}
		for range 300 {
			f.commitNodes(1, time.Second)
			holders[f.leases.GetHolder(testCluster)] = true
		}
		require.LessOrEqual(t, len(holders), 12)
		for _, refused := range agents {
			refused.blocksBatches.Store(false)
		}
		require.Equal(t, expectedWindows, f.requireCurrent(testCluster, 1, 0).LostWindows)
	})
}

func TestAgentOutlastsALimitThatRefusesItsSnapshot(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		refused := f.startAgent(func(a *testAgent) { a.exceedsLimit.Store(true) })
		revision := f.commitOvercommit()
		time.Sleep(convergenceTime)
		require.Contains(t, f.leases.GetLease(testCluster).Note, "413")
		refused.exceedsLimit.Store(false)
		require.Equal(t, []int64{revision}, f.requireCurrent(testCluster, 1, 0).listAlertVersions())
		require.Empty(t, f.leases.GetLease(testCluster).Note)
	})
}

func TestRefusedTokenEndsOnlyAnAgentThatWasNeverAccepted(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder := f.startAgent()
		expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
		require.ErrorContains(t, f.startAgent(func(a *testAgent) { a.isUnauthorized.Store(true) }).stop(), "401")
		holder.isUnauthorized.Store(true)
		expectedAlerts := f.commitOvercommitsDuringOutage()
		holder.isUnauthorized.Store(false)
		record := f.requireCurrent(testCluster, 1, 0)
		require.Equal(t, expectedAlerts, record.listAlertVersions())
		require.Equal(t, expectedWindows, record.LostWindows)
	})
}
