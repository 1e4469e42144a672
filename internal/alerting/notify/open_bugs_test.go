package notify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestOpenBugLostIncidentOfAnUnknownClusterStaysOpen(t *testing.T) {
	f := newOrphanFixture(t, true)
	f.requireReconciled("eu.1", false)
	// Control: it ends once the cell knows the cluster.
	f.status.Clusters = []api.ClusterStatus{{Cluster: "eu.1", State: api.StateCurrent}}
	f.requireReconciled("eu.1", true)
	t.Skip("expected failure")
}

func TestOpenBugLostIncidentStaysOpenIfTheRestoredCellStopsEarly(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		f := newOrphanFixture(t, true)
		f.status.Clusters = []api.ClusterStatus{{Cluster: "eu.1", State: api.StateCurrent}}
		f.world.RunFor(40 * time.Second)
		if isStopped {
			for _, node := range f.nodes {
				node.notifier.Drain(func() {})
			}
		}
		f.requireReconciled("eu.1", !isStopped)
	}
	t.Skip("expected failure")
}

func TestOpenBugWebhookKeepsThePageOfAPredecessorWhoseClockWasAhead(t *testing.T) {
	for lead, expectedPageCount := range map[time.Duration]int{0: 0, time.Hour: 1} {
		c := newPagedCell(t)
		c.restoreAfterPageFromAheadClock(lead)
		require.Len(t, c.webhookPages, expectedPageCount)
	}
	t.Skip("expected failure")
}

func TestOpenBugEmptySingleCellRepeatsTheWebhookIDOfAResolvedIncident(t *testing.T) {
	for isRestored, expectedPageCount := range map[bool]int{true: 1, false: 0} {
		c := newPagedCell(t)
		backup := c.takeBackup()
		c.breachPod(2, "a")
		c.repairPod("a")
		c.runReviews(6 * time.Minute)
		if isRestored {
			c.restoreBackup(backup)
		} else {
			c.replaceState(backup)
		}
		c.evaluateFirstVersion()
		c.breachPod(2, "a")
		c.repairPod("a")
		c.breachPod(4, "a")
		c.runReviews(3 * time.Minute)
		require.Len(t, c.firingAlerts, 1)
		require.Len(t, c.webhookPages, expectedPageCount)
	}
	t.Skip("expected failure")
}
