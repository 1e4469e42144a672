package incident_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/incident"
)

const (
	rule        = api.RuleNodeOvercommit
	endpointKey = "pager/incidents"
)

// fakeCell applies every proposal twice, as a log with retries may.
type fakeCell struct {
	t                   *testing.T
	tracker             *incident.Tracker
	monitor             *incident.Monitor
	settings            config.Config
	status              api.Status
	standing            []api.Subject
	now                 time.Time
	seq                 uint64
	departureGeneration uint64
	// beforeCommit runs between a proposal and its commit.
	beforeCommit func()
	// queryLedger returns the error of a query about the ledger.
	queryLedger func(context.Context) error
}

func newFakeCell(t *testing.T) *fakeCell {
	c := &fakeCell{t: t, tracker: incident.NewTracker(), now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), beforeCommit: func() {}}
	c.queryLedger = func(context.Context) error { return nil }
	c.monitor = incident.NewMonitor(c, c.tracker)
	c.status = api.Status{Quorum: true, Clusters: []api.ClusterStatus{{Cluster: "eu-1", State: api.StateCurrent}}}
	c.settings.Receivers = []config.Receiver{{Name: "pager", Webhook: &config.Webhook{}}}
	c.tracker.ApplyConfig(&c.settings)
	return c
}

func (c *fakeCell) Status() api.Status     { return c.status }
func (c *fakeCell) IsControlLeader() bool  { return true }
func (c *fakeCell) Config() *config.Config { return &c.settings }

func (c *fakeCell) GetDepartureGeneration(string) uint64 { return c.departureGeneration }

func (c *fakeCell) Propose(_ context.Context, _ string, payload []byte) error {
	c.beforeCommit()
	c.tracker.ApplyCommand(payload, c.now)
	c.tracker.ApplyCommand(payload, c.now)
	return nil
}

func (c *fakeCell) IsStanding(ctx context.Context, _ string, _ api.Rule, subjects []api.Subject) (standing []bool, _ error) {
	for _, subject := range subjects {
		standing = append(standing, slices.Contains(c.standing, subject))
	}
	return standing, c.queryLedger(ctx)
}

func (c *fakeCell) Findings(context.Context, string) (findings []api.Finding, _ error) {
	for _, subject := range c.standing {
		findings = append(findings, api.Finding{Evidence: api.Evidence{Rule: rule, Subject: subject}})
	}
	return findings, nil
}

// raiseAlert raises an alert on a new subject, which then stands.
func (c *fakeCell) raiseAlert(alert api.Alert) {
	c.seq++
	subject := api.Subject{Node: strconv.FormatUint(c.seq, 10)}
	c.standing = append(c.standing, subject)
	alert.Seq, alert.ID, alert.Cluster, alert.RaisedAt = c.seq, action.FormatID("eu-1", int64(c.seq)), "eu-1", c.now
	alert.Rules, alert.Evidence = append(alert.Rules, rule), []api.Evidence{{Rule: rule, Subject: subject}}
	c.tracker.ApplyAlerts([]api.Alert{alert}, &c.settings)
}

// reviewLater advances the clock by an hour, passes the state through a checkpoint and returns the open incidents.
func (c *fakeCell) reviewLater() []api.Incident {
	c.now = c.now.Add(time.Hour)
	require.NoError(c.t, c.tracker.Restore(c.tracker.Freeze()()))
	require.NoError(c.t, c.monitor.Review(c.t.Context(), c.now))
	return c.tracker.List("", false)
}

func (c *fakeCell) listPendingPositions(key string) []uint64 {
	return c.tracker.ListPending(key, 0, c.tracker.GetProgress(key).LastDeliverable, math.MaxInt)
}

func (c *fakeCell) acceptPositions(key string, positions ...uint64) {
	require.NoError(c.t, incident.CommitAccepted(c.t.Context(), c, key, positions))
}

func (c *fakeCell) listPendingEvents(key string) (events []string) {
	pending, _ := c.tracker.ListEvents(key, c.listPendingPositions(key))
	for _, event := range pending {
		events = append(events, event.Incident.FirstAlertID+" "+string(event.Incident.Resolution))
	}
	return events
}

func TestAlertsGroupByRuleAndActor(t *testing.T) {
	cell := newFakeCell(t)
	cell.settings.Rules = map[api.Rule]config.RuleSetting{api.RuleQuotaExceeded: {Mode: config.ModeRecord}}
	cell.raiseAlert(api.Alert{FirstSnapshot: true})
	cell.raiseAlert(api.Alert{Actor: "a"})
	cell.raiseAlert(api.Alert{Actor: "a", Rules: []api.Rule{api.RuleForeignClaim, api.RuleQuotaExceeded}})
	cell.raiseAlert(api.Alert{Actor: "b"})
	alertCounts := map[string]int{}
	for _, open := range cell.tracker.List("", true) {
		alertCounts[open.ID] = open.AlertCount
	}
	require.Equal(t, map[string]int{"eu-1:2:node-overcommit": 2, "eu-1:3:foreign-claim": 1, "eu-1:4:node-overcommit": 1}, alertCounts)
}

func TestResolutionNeedsClearedConditionCurrentClusterAndQuorum(t *testing.T) {
	cell := newFakeCell(t)
	cell.raiseAlert(api.Alert{})
	require.Len(t, cell.reviewLater(), 1)
	cell.standing, cell.status.Quorum = nil, false
	require.Len(t, cell.reviewLater(), 1)
	cell.status.Quorum, cell.status.Clusters[0].State = true, api.StateUnchecked
	require.Len(t, cell.reviewLater(), 1)
	cell.status.Clusters[0].State = api.StateCurrent
	require.Empty(t, cell.reviewLater())
	cell.raiseAlert(api.Alert{})
	require.Equal(t, []string{"eu-1:1 ", "eu-1:1 cleared", "eu-1:2 "}, cell.listPendingEvents(endpointKey))

	cell.acceptPositions(endpointKey, 2, 1)
	cell.settings.Receivers = append(cell.settings.Receivers, config.Receiver{Name: "new", Webhook: &config.Webhook{}})
	cell.tracker.ApplyConfig(&cell.settings)
	require.Equal(t, []string{"eu-1:2 "}, cell.listPendingEvents(endpointKey))
	require.Equal(t, []string{"eu-1:2 "}, cell.listPendingEvents("new/incidents"))
}

func TestAlertBeforeCommitCancelsResolution(t *testing.T) {
	cell := newFakeCell(t)
	cell.raiseAlert(api.Alert{})
	cell.standing, cell.beforeCommit = nil, func() { cell.raiseAlert(api.Alert{}) }
	require.Len(t, cell.reviewLater(), 1)
	require.Equal(t, []string{"eu-1:1 "}, cell.listPendingEvents(endpointKey))
}

func TestUnlistedSubjectKeepsIncidentOpen(t *testing.T) {
	cell := newFakeCell(t)
	for range 500 {
		cell.raiseAlert(api.Alert{})
	}
	cell.standing = cell.standing[499:]
	require.Len(t, cell.reviewLater(), 1)
	cell.standing = nil
	require.Empty(t, cell.reviewLater())
}

func TestIncidentOutlivesItsEpochUntilClusterIsRetired(t *testing.T) {
	cell := newFakeCell(t)
	cell.raiseAlert(api.Alert{})
	cell.status.Clusters = []api.ClusterStatus{{Cluster: "eu-1", Retired: true}, {Cluster: "eu-1@2", State: api.StateCurrent}}
	require.Len(t, cell.reviewLater(), 1)
	cell.status.Clusters[1].Retired, cell.settings.RetiredClusters = true, []string{"eu-1"}
	require.Empty(t, cell.reviewLater())
	require.Equal(t, []string{"eu-1:1 ", "eu-1:1 retired"}, cell.listPendingEvents(endpointKey))
}

func TestMaintenanceWindowDefersOnlyIncidentsThatOutlastIt(t *testing.T) {
	cell := newFakeCell(t)
	cell.settings.MaintenanceWindows = []config.MaintenanceWindow{{Start: cell.now, End: cell.now.Add(90 * time.Minute)}}
	cell.raiseAlert(api.Alert{Actor: "a"})
	cell.raiseAlert(api.Alert{Actor: "b"})
	cell.standing = cell.standing[1:]
	require.Len(t, cell.reviewLater(), 1)
	require.Empty(t, cell.listPendingEvents(endpointKey))
	require.Len(t, cell.reviewLater(), 1)
	require.Equal(t, []string{"eu-1:2 "}, cell.listPendingEvents(endpointKey))
}

func TestClusterThatStaysUncheckedOpensOneIncident(t *testing.T) {
	cell := newFakeCell(t)
	cell.status.Clusters[0] = api.ClusterStatus{Cluster: "eu-1", State: api.StateUnchecked, Reason: api.ReasonGap, CheckedVersion: 9}
	require.Empty(t, cell.reviewLater())
	opened := cell.reviewLater()
	require.Len(t, opened, 1)
	require.Equal(t, "eu-1 is unchecked after version 9: gap", opened[0].Summary)
	require.Equal(t, opened, cell.reviewLater())
	cell.status.Clusters[0].State = api.StateCurrent
	require.Empty(t, cell.reviewLater())
}

func TestUndeliveredIncidentsOutlastHistoryLimit(t *testing.T) {
	const incidentCount = 1200
	cell := newFakeCell(t)
	for index := range incidentCount {
		cell.raiseAlert(api.Alert{Actor: strconv.Itoa(index)})
	}
	cell.standing = nil
	for range 5 {
		cell.reviewLater()
	}
	require.Len(t, cell.listPendingEvents(endpointKey), 2*incidentCount)
	cell.acceptPositions(endpointKey, cell.listPendingPositions(endpointKey)...)
	cell.raiseAlert(api.Alert{})
	cell.standing = nil
	cell.reviewLater()
	require.Len(t, cell.tracker.List("", true), 1000)
	require.Zero(t, cell.tracker.GetDroppedCount())
}

func TestFailedLedgerQueryDoesNotSuppressUncheckedIncident(t *testing.T) {
	for name, queryLedger := range map[string]func(context.Context) error{
		"error":   func(context.Context) error { return errors.New("the cluster has no ledger") },
		"blocked": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		synctest.Test(t, func(t *testing.T) {
			cell := newFakeCell(t)
			cell.raiseAlert(api.Alert{})
			cell.status.Clusters = append(cell.status.Clusters, api.ClusterStatus{Cluster: "us-1", State: api.StateUnchecked, Reason: api.ReasonBehind})
			cell.reviewLater()
			cell.standing, cell.queryLedger = nil, queryLedger
			require.Error(t, cell.monitor.Review(t.Context(), cell.now.Add(time.Hour)), name)
			require.Len(t, cell.tracker.List("us-1", false), 1, name)
			require.Len(t, cell.tracker.List("eu-1", false), 1, name)
		})
	}
}

func TestUnlistedSubjectOfShrunkCapacityKeepsIncidentOpen(t *testing.T) {
	cell := newFakeCell(t)
	alert := api.Alert{ID: "eu-1:1", Cluster: "eu-1", Rules: []api.Rule{api.RuleCapacityShrunk}, OmittedEvidenceCount: 1, RaisedAt: cell.now}
	cell.tracker.ApplyAlerts([]api.Alert{alert}, &cell.settings)
	cell.standing = []api.Subject{{Node: "unlisted"}}
	require.Len(t, cell.reviewLater(), 1)
	cell.standing = nil
	require.Empty(t, cell.reviewLater())
}

func TestCoverageGapKeepsIncidentOpenUnlessRuleIsOff(t *testing.T) {
	cell := newFakeCell(t)
	cell.raiseAlert(api.Alert{})
	cell.standing, cell.status.Clusters[0].Coverage = nil, []action.CoverageGap{{Rules: []string{string(rule)}}}
	require.Len(t, cell.reviewLater(), 1)
	cell.settings.Rules = map[api.Rule]config.RuleSetting{rule: {Mode: config.ModeOff}}
	require.Empty(t, cell.reviewLater())
}

func TestAlertAfterMaintenanceWindowIsDelivered(t *testing.T) {
	cell := newFakeCell(t)
	cell.settings.MaintenanceWindows = []config.MaintenanceWindow{{Start: cell.now, End: cell.now.Add(time.Minute)}}
	cell.raiseAlert(api.Alert{})
	cell.now = cell.now.Add(time.Minute)
	cell.raiseAlert(api.Alert{})
	cell.standing = nil
	require.Empty(t, cell.reviewLater())
	require.Equal(t, []string{"eu-1:1 ", "eu-1:1 cleared"}, cell.listPendingEvents(endpointKey))
}

func TestDistinctActorsOpenBoundedNumberOfIncidents(t *testing.T) {
	const alertCount, limit = 6000, 5000
	cell := newFakeCell(t)
	for index := range alertCount {
		cell.now = cell.now.Add(time.Millisecond)
		cell.raiseAlert(api.Alert{Actor: strconv.Itoa(index)})
	}
	open := cell.tracker.List("", false)
	require.Equal(t, limit+1, len(open))
	require.Empty(t, open[0].Actor)
	require.Equal(t, alertCount-limit, open[0].AlertCount)
}

func TestCursorRecordsPositionsInAnyOrder(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		cell := newFakeCell(t)
		var expected []uint64
		for index := range 12 {
			cell.raiseAlert(api.Alert{Actor: strconv.Itoa(index)})
			expected = append(expected, cell.seq)
		}
		for _, accepted := range rapid.SliceOf(rapid.Uint64Range(1, cell.seq)).Draw(r, "accepted") {
			cell.acceptPositions(endpointKey, accepted)
			require.NoError(r, cell.tracker.Restore(cell.tracker.Freeze()()))
			expected = slices.DeleteFunc(expected, func(position uint64) bool { return position == accepted })
			require.ElementsMatch(r, expected, cell.listPendingPositions(endpointKey))
			require.EqualValues(r, len(expected), cell.tracker.GetProgress(endpointKey).PendingCount)
		}
	})
}

func TestResolutionIsDeferredUntilItsOpeningIsAccepted(t *testing.T) {
	cell := newFakeCell(t)
	cell.raiseAlert(api.Alert{})
	cell.standing = nil
	require.Empty(t, cell.reviewLater())
	events, deferred := cell.tracker.ListEvents(endpointKey, []uint64{2})
	require.Empty(t, events)
	require.Equal(t, []uint64{2}, deferred)
	cell.acceptPositions(endpointKey, 1)
	require.Equal(t, []string{"eu-1:1 cleared"}, cell.listPendingEvents(endpointKey))
}

func TestFrozenStateIgnoresLaterChanges(t *testing.T) {
	cell := newFakeCell(t)
	for _, actor := range []string{"a", "b", "c"} {
		cell.raiseAlert(api.Alert{Actor: actor})
	}
	cell.acceptPositions(endpointKey, 2)
	expected, encode := cell.tracker.Freeze()(), cell.tracker.Freeze()
	cell.raiseAlert(api.Alert{Actor: "a"})
	cell.acceptPositions(endpointKey, 3)
	cell.standing = nil
	require.Empty(t, cell.reviewLater())
	require.JSONEq(t, string(expected), string(encode()))
}
