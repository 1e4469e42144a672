package incident_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestLossOfCoverageDoesNotHideLostVersions(t *testing.T) {
	c := newCell(t)
	c.applyAction(cluster.Documents{UncoveredWindows: []api.VersionRange{{From: 1, To: math.MaxInt64}}})
	c.applyAction(cluster.Documents{LostWindows: []api.VersionRange{{From: 2, To: 9}}})
	require.Len(t, c.deliver("pager"), 2)
}

func TestExceptedFindingDoesNotKeepSummaryOpen(t *testing.T) {
	c := newCell(t)
	c.applyEvaluation(newRecordingEvaluation(criticalRule))
	c.applyFindingCounts(api.FindingCount{Rule: criticalRule, Count: 2, ExceptedCount: 1})
	c.applyEvaluation(config.Evaluation{})
	require.Len(t, c.reviewAfter(time.Minute), 1)
	c.applyFindingCounts(api.FindingCount{Rule: criticalRule, Count: 1, ExceptedCount: 1})
	require.Empty(t, c.reviewAfter(time.Hour))
}

func TestOmittedSubjectsDoNotCoverFurtherFindings(t *testing.T) {
	c := newCell(t)
	alert := newAlert("", newEvidence(criticalRule, "node1"))
	alert.OmittedEvidence = []api.OmittedEvidence{{Rule: criticalRule, Count: 2, Condition: "group"}}
	c.raise(alert)
	for index, count := range []int{3, 4} {
		c.applyEvaluation(newRecordingEvaluation(criticalRule))
		c.applyFindingCounts(api.FindingCount{Rule: criticalRule, Count: count})
		c.applyEvaluation(config.Evaluation{})
		require.Len(t, c.reviewAfter(time.Minute), index+1)
	}
}

func TestSilenceCoversAllCountersOfOneBinding(t *testing.T) {
	for _, filter := range []api.IncidentFilter{{Node: "node1"}, {Tenant: "zeta"}} {
		c := newCell(t)
		archive := newWebhook("archive")
		archive.Webhook.Mode = config.WebhookAlerts
		c.setReceivers(newWebhook("pager"), archive)
		silence := api.Silence{ID: "s", IncidentFilter: filter, End: c.now.Add(time.Hour), Created: api.OperatorNote{At: c.now}}
		require.NoError(t, c.tracker.AddSilence(t.Context(), c, silence, c.getRevision()))
		alert := newAlert("", newEvidence(criticalRule, "node1", "acme"), newEvidence(criticalRule, "node1", "acme"))
		alert.Evidence[1].Subject.Counter = "memory"
		alert.OmittedEvidence = []api.OmittedEvidence{{Rule: criticalRule, Count: 1}}
		alert.Kind, alert.Tenants, alert.RaisedAt = "bind", []string{"acme", "zeta"}, c.now
		c.raise(alert)
		c.requirePages()
		require.False(t, c.tracker.IsAlertDelivered(&alert, c.findEndpoint("archive")))
	}
}

func TestRenamingAReceiverEndsItsDroppingIncident(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	c.commitProgress("pager", incident.ProgressReport{Dropped: []uint64{1}})
	renamed := newWebhook("pager")
	renamed.Name = "renamed"
	c.setReceivers(renamed)
	require.Len(t, c.reviewAfter(time.Hour), 1)
}

func TestUnsentIncidentGetsTheLabelsOfItsNewReceiver(t *testing.T) {
	for _, isRemovedFirst := range []bool{false, true} {
		c := newCell(t)
		replaced := newAlertmanager("old", "old", "http://am")
		replaced.Filter.Clusters = []string{"us-*"}
		c.setReceivers(replaced)
		c.breach("node1")
		if isRemovedFirst {
			c.setReceivers()
			require.NoError(t, c.Propose(t.Context(), "", c.tracker.ListRemovals()[0].NewFinishCommand()))
		}
		c.setReceivers(newAlertmanager("new", "new", "http://am"))
		require.Equal(t, "new", c.tracker.ListEvents(c.findEndpoint("new"), c.listSendable("new"))[0].Labels["cell"])
	}
}

func TestMoveResolvesNothingAfterEarlierEditsOfTheReceivers(t *testing.T) {
	source, target := newCell(t), newCell(t)
	shared := newAlertmanager("am", "shared", "http://am")
	source.setReceivers(newAlertmanager("first", "first", "http://am"), newAlertmanager("am", "shared", "http://am", "http://alias"))
	source.breach("node1")
	source.deliver("am")
	source.setReceivers(shared)
	target.setReceivers(shared)
	moveCluster(t, source, target, 1)
	require.Empty(t, source.deliver("am"))
	require.Empty(t, target.deliver("am"))
	events, isComplete := source.tracker.ListRemovalEvents(&source.tracker.ListRemovals()[1])
	require.Empty(t, events)
	require.True(t, isComplete)
}

func TestDelayedWarningThatBecomesCriticalPagesOnce(t *testing.T) {
	c := newCell(t)
	c.applyEvaluation(config.Evaluation{Rules: map[api.Rule]config.RuleSetting{criticalRule: {Severity: api.SeverityWarning}}})
	c.breach("node1")
	c.applyFindingCounts(api.FindingCount{Rule: criticalRule, Count: 1})
	c.applyEvaluation(config.Evaluation{})
	require.Equal(t, api.SeverityCritical, c.reviewAfter(10 * time.Second)[0].Severity)
	c.reviewAfter(time.Hour)
	c.requirePages("1")
}
