package incident_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

func TestResolutionNeedsClearedConditionAndCurrentCluster(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	require.Len(t, c.reviewAfter(time.Hour), 1)
	c.clear(criticalRule, "node1")
	for _, status := range []api.ClusterStatus{{Cluster: "eu-1", State: api.StateUnchecked}, {Cluster: "eu-1", State: api.StateCurrent, Retired: true}} {
		c.applyReview(incident.NewReview(&api.Status{Clusters: []api.ClusterStatus{status}}, c.now, func(string) bool { return false }))
		require.Len(t, c.listOpen(), 1)
	}
	require.Empty(t, c.reviewAfter(0))
	c.breach("node1")
	c.requirePages("1", "3", "1 cleared")
}

func TestAlertBeforeCommitCancelsResolution(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	c.now = c.now.Add(time.Hour)
	c.clear(criticalRule, "node1")
	payload := c.tracker.NewReviewCommand(incident.Review{CheckedAt: c.now, Current: []string{"eu-1"}})
	c.breach("node1")
	require.NoError(t, c.Propose(t.Context(), "", payload))
	c.requirePages("1")
}

func TestObsoleteReviewHasNoEffect(t *testing.T) {
	c := newCell(t)
	late := c.tracker.NewReviewCommand(incident.Review{CheckedAt: c.now, Unchecked: []incident.UncheckedCluster{{Cluster: "eu-1"}}})
	c.raise(newAlert("", newEvidence(warningRule, "acme")))
	c.reviewAfter(time.Minute)
	require.ErrorIs(t, c.Propose(t.Context(), "", late), incident.ErrConflict)
	c.requirePages("1:quota-exceeded")
}

func TestNewEpochResolvesNothingWithoutEvidence(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	c.epoch, c.version = "eu-1@2", 40
	c.applyEpoch(cluster.EpochOutcome{Heartbeat: true})
	require.Len(t, c.reviewAfter(time.Hour), 1)
	c.applyAction(cluster.Documents{LostWindows: []api.VersionRange{{From: 1, To: 40}}, Alerts: []api.Alert{newAlert("", newEvidence(criticalRule, "node2"))}})
	c.clear(criticalRule, "node1")
	c.reviewAfter(time.Hour)
	c.requirePages("1", "eu-1@2:41", "1 cleared")
}

func TestCoverageGapKeepsIncidentOpenUnlessRuleIsOff(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	c.clear(criticalRule, "node1")
	c.applyAction(cluster.Documents{HasCoverage: true, Coverage: []action.CoverageGap{{Rules: []string{string(criticalRule)}}}})
	require.Len(t, c.reviewAfter(time.Hour), 1)
	c.settings.Rules = map[api.Rule]config.RuleSetting{criticalRule: {Mode: config.ModeOff}}
	c.applyConfig()
	require.Empty(t, c.reviewAfter(0))
}

func TestMaintenanceWindowDefersOnlyIncidentsThatOutlastIt(t *testing.T) {
	c := newCell(t)
	c.settings.MaintenanceWindows = []config.MaintenanceWindow{{Start: c.now, End: c.now.Add(90 * time.Minute)}}
	c.applyConfig()
	c.breach("node1")
	c.breach("node2")
	c.breach("node3")
	c.clear(criticalRule, "node1")
	require.Len(t, c.reviewAfter(time.Hour), 2)
	c.requirePages()
	c.now = c.now.Add(time.Hour)
	c.breach("node3")
	c.requirePages("3")
	c.reviewAfter(0)
	c.requirePages("2")
}

func TestClusterThatStaysUncheckedOpensOneIncident(t *testing.T) {
	c := newCell(t)
	status := &api.Status{Clusters: []api.ClusterStatus{{Cluster: "eu-1", State: api.StateUnchecked, Reason: api.ReasonGap, CheckedVersion: 9}}}
	for range 2 {
		c.now = c.now.Add(time.Hour)
		c.applyReview(incident.NewReview(status, c.now, func(string) bool { return true }))
		require.Len(t, c.listOpen(), 1)
	}
	require.Equal(t, "eu-1 is unchecked after version 9: gap", c.listOpen()[0].Summary)
	require.Empty(t, c.reviewAfter(0))
}

func TestOnlyWindowLostAfterAttachmentPages(t *testing.T) {
	c := newCell(t)
	c.applyEpoch(cluster.EpochOutcome{Documents: cluster.Documents{LostWindows: []api.VersionRange{{From: 1, To: 5}}}})
	c.version = 10
	c.applyAction(cluster.Documents{LostWindows: []api.VersionRange{{From: 6, To: 10}}})
	c.requirePages()
	for _, window := range []api.VersionRange{{From: 12, To: 20}, {From: 22, To: 30}} {
		c.version = window.To
		c.applyAction(cluster.Documents{LostWindows: []api.VersionRange{window}})
	}
	c.requirePages(fmt.Sprintf("12:window-lost:%d", c.now.Unix()))
	require.Equal(t, api.SeverityWarning, c.listOpen()[0].Severity)
	require.Empty(t, c.reviewAfter(time.Hour))
}

func TestLaterEpochPagesUnlessItContinuesThePrecedingOne(t *testing.T) {
	for _, isContinued := range []bool{false, true} {
		c := newCell(t)
		c.tracker.ApplyFeatureVersion(feature.Release031, c.now)
		c.applyAction(cluster.Documents{})
		c.epoch, c.version = "eu-1@2", 20
		documents := cluster.Documents{LostWindows: []api.VersionRange{{From: 1, To: 20}}}
		if isContinued {
			documents.ReplayedWindows = documents.LostWindows
		}
		c.applyAction(documents)
		if isContinued {
			require.Empty(t, c.listOpen())
		} else {
			require.Len(t, c.listOpen(), 1)
			require.Equal(t, "eu-1@2 lost versions 1 to 20", c.listOpen()[0].Summary)
		}
	}
}

func TestStoppedLedgerPagesOnceUntilItResumes(t *testing.T) {
	for _, state := range []cluster.ChainState{{OverLimit: true}, {Failed: true}} {
		c := newCell(t)
		c.applyEpoch(cluster.EpochOutcome{State: state})
		c.applyEpoch(cluster.EpochOutcome{State: state})
		c.applyReview(incident.Review{Unchecked: []incident.UncheckedCluster{{Cluster: "eu-1"}}})
		c.requirePages(fmt.Sprintf("0:ledger-stopped:%d", c.now.Unix()))
		require.Len(t, c.reviewAfter(time.Hour), 1)
		c.applyAction(cluster.Documents{})
		require.Empty(t, c.reviewAfter(0))
	}
}

func TestDisputedWindowPages(t *testing.T) {
	c := newCell(t)
	c.tracker.ApplyDispute("eu-1", api.VersionRange{From: 3, To: 9}, c.now)
	c.requirePages(fmt.Sprintf("3:window-disputed:%d", c.now.Unix()))
	require.Equal(t, api.SeverityCritical, c.listOpen()[0].Severity)
}

func TestIncidentOfRestartedLedgerResolvesWithTheLastFindingOfItsRule(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	c.applyAction(cluster.Documents{LedgerRestartVersion: 2, HasFindingCounts: true, FindingCounts: []ledger.FindingCount{{Rule: criticalRule, Count: 1}}})
	require.Len(t, c.reviewAfter(time.Hour), 1)
	c.applyAction(cluster.Documents{HasFindingCounts: true})
	require.Empty(t, c.reviewAfter(0))
}

func TestRestoredCellAnnouncesWhatItsReceiversMayThinkResolved(t *testing.T) {
	c := newCell(t)
	for _, node := range []string{"breached-early", "breached-further", "recurring", "still-standing", "cleared"} {
		c.breach(node)
	}
	c.reviewAfter(time.Minute)
	c.requirePages("1", "2", "3", "4", "5")
	formatKey := func(version int) string { return fmt.Sprintf("%d:restored-%d", version, c.now.Unix()) }

	loss := incident.DataLoss{ID: 1, ResumedAt: c.now.Add(time.Hour)}
	c.now = loss.ResumedAt.Add(time.Second)
	c.breach("breached-early")
	require.NoError(t, c.Propose(t.Context(), "", c.tracker.NewDataLossCommand(loss)))
	require.Nil(t, c.tracker.NewDataLossCommand(loss))
	c.reviewAfter(0)
	c.breach("breached-further")
	c.clear(criticalRule, "recurring", "cleared")
	c.breach("recurring")
	c.requirePages(formatKey(1), formatKey(2), "9")
	c.reviewAfter(time.Minute)
	c.requirePages("3 cleared", formatKey(4), "5 cleared")
	c.breach("breached-further")
	c.requirePages()
}
