package incident_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
)

func TestCursorRecordsPositionsInAnyOrder(t *testing.T) {
	const positionCount = 12
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		var cursor, rebuilt incident.Cursor
		pending := []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}
		for range 20 {
			accepted := 1 + random.Uint64N(positionCount)
			cursor.AcceptPosition(accepted)
			pending = slices.DeleteFunc(pending, func(position uint64) bool { return position == accepted })
			rebuilt.SetPending(pending, positionCount)
			require.Equal(t, rebuilt.Position, cursor.Position)
			require.True(t, slices.Equal(rebuilt.Accepted, cursor.Accepted))
			for position := uint64(1); position <= positionCount; position++ {
				require.Equal(t, !slices.Contains(pending, position), cursor.IsAccepted(position))
			}
		}
	}
}

func TestResolutionIsDeferredUntilItsOpeningIsAccepted(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	c.clear(criticalRule, "node1")
	c.reviewAfter(time.Hour)
	require.Equal(t, []uint64{1}, c.listSendable("pager"))
	c.requirePages("1", "1 cleared")
}

func TestClaimExcludesOtherNodesUntilPreempted(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	c.breach("node2")
	getClaim := func(node string) []uint64 {
		return c.tracker.GetProgress(c.findEndpoint("pager")).Claims[node].Positions
	}
	c.commitProgress("pager", incident.ProgressReport{Node: "n1", Claimed: []uint64{1}})
	c.commitProgress("pager", incident.ProgressReport{Node: "n2", Claimed: []uint64{1, 2, 3}})
	require.Equal(t, []uint64{2}, getClaim("n2"))
	c.commitProgress("pager", incident.ProgressReport{Node: "n2", Claimed: []uint64{1, 2}, Preempted: []string{"n1"}})
	require.Equal(t, []uint64{1, 2}, getClaim("n2"))
	require.Empty(t, getClaim("n1"))
}

func TestNewURLGetsNoResolutionOfWhatItNeverSawOpened(t *testing.T) {
	c := newCell(t)
	c.breach("resolved-since")
	c.breach("open")
	c.requirePages("1", "2")
	c.breach("never-delivered")
	c.clear(criticalRule, "resolved-since", "never-delivered")
	c.reviewAfter(time.Hour)
	late := incident.ProgressReport{EndpointKey: "pager/incidents", CursorID: c.tracker.GetProgress(c.findEndpoint("pager")).CursorID, Accepted: []uint64{3}}

	c.setReceivers(config.Receiver{Name: "pager", Webhook: &config.Webhook{URL: "http://elsewhere"}}, newWebhook("new"))
	require.NoError(t, c.Propose(t.Context(), "", late.NewCommand()))
	c.requirePages("1", "2", "3", "1 cleared", "3 cleared")
	require.Equal(t, []string{"2"}, c.deliver("new"))

	c.setReceivers(config.Receiver{Name: "renamed", Webhook: &config.Webhook{URL: "http://elsewhere"}})
	require.Empty(t, c.deliver("renamed"))
}

func TestCorrectedURLGetsOnlyTheResolutionsThatTheFormerLacks(t *testing.T) {
	c := newCell(t)
	c.breach("accepted")
	c.breach("refused")
	c.clear(criticalRule, "accepted")
	c.reviewAfter(time.Hour)
	c.requirePages("1", "2", "1 cleared")
	c.clear(criticalRule, "refused")
	c.reviewAfter(time.Hour)

	for _, address := range []string{"http://mistyped", "http://corrected"} {
		c.setReceivers(config.Receiver{Name: "pager", Webhook: &config.Webhook{URL: address}})
	}
	c.requirePages("2", "2 cleared")
}

func TestIncidentKeepsTheAlertmanagerLabelsOfItsOpening(t *testing.T) {
	c := newCell(t)
	c.setReceivers(newAlertmanager("am", "old", "http://am"))
	c.breach("node1")
	c.setReceivers(newAlertmanager("am", "new", "http://am"))
	c.breach("node2")
	c.deliver("am")
	events := c.tracker.ListNewestEvents(c.findEndpoint("am"), time.Time{})
	require.Equal(t, []string{"old", "new"}, []string{events[0].Labels["cell"], events[1].Labels["cell"]})
}

func TestRemovedInstanceGetsOnlyTrueResolutionsAndRemovedReceiverGetsAll(t *testing.T) {
	c := newCell(t)
	c.setReceivers(newAlertmanager("am", "eu", "http://am0", "http://am1"))
	c.breach("node1")
	c.breach("node2")
	c.setReceivers(newAlertmanager("am", "eu", "http://am1"))
	c.clear(criticalRule, "node1")
	c.reviewAfter(time.Hour)
	c.setReceivers()
	removals := c.tracker.ListRemovals()
	require.Len(t, removals, 2)
	for index, removal := range removals {
		events, isComplete := c.tracker.ListRemovalEvents(&removal)
		require.Len(t, events, index+1, removal.Endpoint.URL)
		require.Equal(t, index == 1, isComplete)
		require.False(t, slices.ContainsFunc(events, func(event incident.Event) bool { return event.Incident.ResolvedAt.IsZero() }))
	}
	require.NoError(t, c.Propose(t.Context(), "", removals[1].NewFinishCommand()))
	c.setReceivers(newAlertmanager("again", "eu", "http://am0"))
	require.Empty(t, c.tracker.ListRemovals())
}

// resolveIncidents opens and resolves count incidents.
func (c *cell) resolveIncidents(count int) {
	for range count / 1000 {
		var nodes []string
		for index := range 1000 {
			nodes = append(nodes, strconv.Itoa(index))
			c.raise(newAlert(nodes[index], newEvidence(criticalRule, nodes[index])))
		}
		c.clear(criticalRule, nodes...)
		c.now = c.now.Add(time.Hour)
		c.applyReview(incident.Review{Current: []string{"eu-1"}})
	}
}

func TestUndeliveredIncidentsOutlastHistoryLimit(t *testing.T) {
	c := newCell(t)
	c.resolveIncidents(2000)
	require.Len(t, c.deliver("pager"), 4000)
	require.Len(t, c.tracker.List(api.IncidentFilter{}, true), 1000)
	require.Zero(t, c.tracker.GetDroppedCount())
}

func TestDroppedNotificationsAreCountedAndPageUntilTheReceiverRecovers(t *testing.T) {
	c := newCell(t)
	c.resolveIncidents(21_000)
	require.EqualValues(t, 2000, c.tracker.GetDroppedCount())
	open := c.listOpen()
	require.Len(t, open, 1)
	require.Equal(t, api.IncidentNotificationsDropped, open[0].Rule)
	c.now = c.now.Add(time.Hour)
	c.applyReview(incident.Review{})
	require.Len(t, c.listOpen(), 1)
	require.Len(t, c.deliver("pager"), 40_001)
	require.Empty(t, c.reviewAfter(0))
}

func TestFilterLeavesOutWholeIncidents(t *testing.T) {
	c := newCell(t)
	setFilter := func(name string, filter config.Filter) {
		receiver := newWebhook(name)
		receiver.Filter = filter
		c.setReceivers(receiver)
	}
	setFilter("pager", config.Filter{Clusters: []string{"eu-*"}, Severity: api.SeverityCritical})
	c.breach("node1")
	c.raise(newAlert("", newEvidence(warningRule, "acme")))
	c.raise(newAlert("", newEvidence(warningRule, "globex")))
	c.reviewAfter(time.Minute)
	c.clear(warningRule, "globex")
	c.reviewAfter(time.Hour)
	c.requirePages("1")
	require.Len(t, c.tracker.ListNewestEvents(c.findEndpoint("pager"), time.Time{}), 1)

	setFilter("pager", config.Filter{Rules: []api.Rule{warningRule}})
	c.breach("node2")
	c.requirePages("2:quota-exceeded")
	c.clear(criticalRule, "node1", "node2")
	c.reviewAfter(time.Hour)
	c.requirePages("1 cleared")

	setFilter("other", config.Filter{Clusters: []string{"us-*"}})
	c.clear(warningRule, "acme")
	c.reviewAfter(time.Hour)
	require.Empty(t, c.deliver("other"))
}
