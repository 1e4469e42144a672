package notify

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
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

func TestOpenBugEmptySingleCellKeepsThePageOfAPredecessorWhoseClockWasAhead(t *testing.T) {
	for lead, expectedPageCount := range map[time.Duration]int{0: 0, time.Hour: 1} {
		c := newPagedCell(t)
		empty := c.takeBackup()
		c.breachPod(2, "a")
		c.replaceState(empty)
		for id, page := range c.webhookPages {
			page.OpenedAt = page.OpenedAt.Add(lead)
			c.webhookPages[id] = page
		}
		c.evaluateFirstVersion()
		c.runReviews(3 * time.Minute)
		require.Len(t, c.webhookPages, expectedPageCount)
	}
	t.Skip("expected failure")
}

// The backup is the same whether or not the lost cell went on to resolve the page, in which case it must be sent again.
func TestOpenBugStandingBreachIsSentAgainAfterARestore(t *testing.T) {
	for isRestored, expectedCount := range map[bool]int{false: 1, true: 2} {
		c := newPagedCell(t)
		c.breachPod(1, "a")
		c.runReviews(20 * time.Second)
		if isRestored {
			c.restoreBackup(c.takeBackup())
		}
		c.runReviews(3 * time.Minute)
		require.Equal(t, 1, c.requirePagesMatch())
		require.Equal(t, expectedCount, c.countOpenings())
	}
	t.Skip("expected failure")
}

func TestOpenBugLostQuorumOfANodeThatNeverReturnsStaysOpenAtAWebhook(t *testing.T) {
	for isLost, expectedEndCount := range map[bool]int{false: 2, true: 1} {
		f := newFixture(t, newWebhookReceiver("pager", config.WebhookIncidents))
		f.world.RunFor(time.Second)
		f.hasNoQuorum = true
		require.Equal(t, 2, strings.Count(strings.Join(f.takeMessageIDs("pager", 10*time.Minute), " "), ":quorum_lost"))
		if isLost {
			f.nodes[1].machine.Kill()
		}
		f.hasNoQuorum = false
		require.Equal(t, expectedEndCount, strings.Count(strings.Join(f.takeMessageIDs("pager", 10*time.Minute), " "), ":quorum_restored"))
	}
	t.Skip("expected failure")
}

// Alertmanager pages again for an alert that fires after a peer has logged its resolution. Withholding the resolution
// instead would keep every page open for as long as one instance is down.
func TestOpenBugUnreachableInstanceKeepsAnAlertThatItsPeerHasResolved(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://first", "http://second"))
	f.raiseAlerts(1)
	require.Contains(t, f.takeAlerts("second", time.Second), incidentAlertName)
	f.answer = func(request Request) *Reply {
		if strings.HasPrefix(request.URL, "http://second") {
			return &Reply{StatusCode: http.StatusBadGateway}
		}
		return nil
	}
	f.resolve()
	require.True(t, f.takeAlerts("first", time.Minute)[incidentAlertName].EndsAt.Before(f.GetCellTime()), "the bug is fixed: remove its known issue")
	require.Empty(t, f.takeAlerts("second", 0))
	t.Skip("expected failure")
}

// countOpenings returns the number of distinct webhook-id values of openings.
func (c *pagedCell) countOpenings() (openingCount int) {
	for id := range c.seenMessageIDs {
		openingCount += strings.Count(id, ":opened")
	}
	return openingCount
}
