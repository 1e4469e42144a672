package agent

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// requireAlertsOfAllEpochs requires one alert for each of expectedVersions, no source fault, and the expected number of lost
// windows. The versions before the first snapshot are one.
func (f *fixture) requireAlertsOfAllEpochs(expectedVersions []int64, expectedWindowCount int) {
	f.t.Helper()
	var versions []int64
	var evaluated []int64
	for _, cluster := range []string{testCluster, testCluster + "@2", testCluster + "@3"} {
		record := f.getRecord(cluster)
		require.Empty(f.t, record.SourceFaults)
		versions, evaluated = append(versions, record.listAlertVersions()...), append(evaluated, record.evaluated...)
	}
	require.Equal(f.t, expectedVersions, versions)
	require.Contains(f.t, evaluated, f.committed[len(f.committed)-1])
	require.Len(f.t, f.getRecord(testCluster).LostWindows, expectedWindowCount)
}

func (f *fixture) startAgentWithoutPolicies() *testAgent {
	permissions := kubetest.NewStore()
	permissions.SetScope(scopeWithoutPolicies)
	f.source.Store = scopedSource{f.store, permissions}
	return f.startAgent()
}

func TestStandbyWithFewerPermissionsCoversOutage(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder := f.startAgent()
		windowCount := len(f.requireCurrent(testCluster, 1, 0).LostWindows)
		standby := f.startAgentWithoutPolicies()
		f.commitNodes(3, time.Second)
		// The holder sends this violation after the standby's last poll, and it must not alert again.
		standby.isDisconnected.Store(true)
		expectedAlerts := []int64{f.commitOvercommit()}
		f.commitNodes(2, time.Second)
		holder.isDisconnected.Store(true)
		expectedAlerts = append(expectedAlerts, f.commitOvercommitsDuringOutage()...)
		require.Positive(t, testutil.ToFloat64(standby.monitor.recordedBytes))
		standby.isDisconnected.Store(false)
		f.commitNodes(3, convergenceTime)
		f.requireAlertsOfAllEpochs(expectedAlerts, windowCount)
		require.Zero(t, testutil.ToFloat64(standby.monitor.recordedBytes))
	})
}

func TestStandbyThatMissedSnapshotCoversOutage(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		// The recording trims these objects, and must give the digest of the stored cursor.
		f.commitObjects(kubetest.NewPod("prod", "pending", "1"), &discoveryv1.EndpointSlice{ObjectMeta: metav1.ObjectMeta{Namespace: "prod", Name: "web"}})
		holder, standby := f.startAgentPair()
		standby.isDisconnected.Store(true)
		f.store.SetScope(commit.Scope{Identity: "store", ServerMinorVersion: kubetest.ServerMinorVersion + 1})
		windowCount := len(f.requireCurrent(testCluster, 2, 0).LostWindows)
		holder.isDisconnected.Store(true)
		expectedAlerts := f.commitOvercommitsDuringOutage()
		standby.isDisconnected.Store(false)
		f.commitNodes(4, convergenceTime)
		f.requireAlertsOfAllEpochs(expectedAlerts, windowCount)
	})
}

func TestOnlyCommitsThatEveryAgentMissedAreLost(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		source := &slowSource{Source: f.store}
		f.source.Store = source
		holder, standby := f.startAgent(), f.startAgent()
		windowCount := len(f.requireCurrent(testCluster, 1, 0).LostWindows)
		holder.isDisconnected.Store(true)
		standby.isDisconnected.Store(true)
		source.isFrozen.Store(true)
		f.commitDuringOutage()
		missedRevision := f.committed[len(f.committed)-1]
		source.isFrozen.Store(false)
		f.commitNodes(2, 5*time.Second)
		expectedAlerts := f.commitOvercommitsDuringOutage()
		standby.isDisconnected.Store(false)
		time.Sleep(10 * time.Second)
		holder.isDisconnected.Store(false)
		f.commitNodes(3, convergenceTime)
		f.requireAlertsOfAllEpochs(expectedAlerts, windowCount+1)
		window := f.getRecord(testCluster).LostWindows[windowCount]
		require.True(t, window.From <= missedRevision && missedRevision <= window.To, "%v", window)
	})
}

func TestRecordingContinuesAfterOutageOfCluster(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		holder := f.startAgent()
		windowCount := len(f.requireCurrent(testCluster, 1, 0).LostWindows)
		permissions := kubetest.NewStore()
		permissions.SetScope(scopeWithoutPolicies)
		source := &unreachableSource{Source: scopedSource{f.store, permissions}}
		f.source.Store = source
		standby := f.startAgent()
		f.commitNodes(5, time.Second)
		holder.isDisconnected.Store(true)
		standby.isDisconnected.Store(true)
		expectedAlerts := f.commitOvercommitsDuringOutage()
		source.isUnreachable.Store(true)
		time.Sleep(time.Second)
		expectedAlerts = append(expectedAlerts, f.commitOvercommit())
		time.Sleep(20 * time.Second)
		source.isUnreachable.Store(false)
		expectedAlerts = append(expectedAlerts, f.commitOvercommitsDuringOutage()...)
		standby.isDisconnected.Store(false)
		f.commitNodes(3, convergenceTime)
		f.requireAlertsOfAllEpochs(expectedAlerts, windowCount)
	})
}

func TestFullRecordingEndsInLostWindowAfterRecordedCommits(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder := f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
		f.options.BufferBytes = 4000
		standby := f.startAgentWithoutPolicies()
		f.commitNodes(5, time.Second)
		holder.isDisconnected.Store(true)
		standby.isDisconnected.Store(true)
		revisions := f.commitOvercommitsDuringOutage()
		require.InDelta(t, f.options.BufferBytes, testutil.ToFloat64(standby.monitor.recordedBytes), 500)
		standby.isDisconnected.Store(false)
		f.commitNodes(4, convergenceTime)
		f.committed = nil
		record := f.requireCurrent(testCluster+"@2", 2, 0)
		alerts, window := record.listAlertVersions(), record.LostWindows[len(record.LostWindows)-1]
		require.NotEmpty(t, alerts)
		require.Equal(t, revisions[:len(alerts)], alerts)
		require.True(t, window.From <= revisions[len(alerts)] && revisions[len(revisions)-1] <= window.To, "%v", window)
	})
}

// The outage begins for each agent at another time around a snapshot, and only the standby survives it.
func TestRandomOutagesLoseNothingWhileStandbySurvives(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runFixture(t, func(_ *testing.T, f *fixture) {
				random := rand.New(rand.NewPCG(seed, 0))
				holder, standby := f.startAgent(), f.startAgent()
				windowCount := len(f.requireCurrent(testCluster, 1, 0).LostWindows)
				f.store.SetScope([]commit.Scope{scopeWithoutPolicies, {Identity: "store", ServerMinorVersion: kubetest.ServerMinorVersion + 1}}[seed%2])
				var expectedAlerts []int64
				for _, disconnected := range []*testAgent{standby, holder} {
					for range random.IntN(12) {
						expectedAlerts = append(expectedAlerts, f.commitOvercommit())
						time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
					}
					disconnected.isDisconnected.Store(true)
				}
				expectedAlerts = append(expectedAlerts, f.commitOvercommitsDuringOutage()...)
				standby.isDisconnected.Store(false)
				f.commitNodes(3, convergenceTime)
				f.requireAlertsOfAllEpochs(expectedAlerts, windowCount)
			})
		})
	}
}
