package incident_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

func TestAnotherSubjectOrVictimPagesAndARepetitionDoesNot(t *testing.T) {
	c := newCell(t)
	c.breach("node1", "acme", "globex")
	c.breach("node1", "acme")
	c.raise(newAlert("another-scheduler", newEvidence(criticalRule, "node1", "globex")))
	c.requirePages("1")
	c.breach("node2", "acme", "globex")
	c.breach("node1", "acme", "bank")
	c.requirePages("4", "5")
	first, _ := c.tracker.Find("eu-1:1:node-overcommit")
	require.Equal(t, 3, first.AlertCount)

	c.clear(criticalRule, "node1")
	require.Len(t, c.reviewAfter(time.Hour), 1)
	c.requirePages("1 cleared", "5 cleared")
}

func TestOneActionPagesOnceForEachRuleAndDescribesWhatStillStands(t *testing.T) {
	c := newCell(t)
	c.settings.Rules = map[api.Rule]config.RuleSetting{api.RuleDeviceConflict: {Mode: config.ModeRecord}}
	c.applyConfig()
	c.raise(newAlert("", newEvidence(criticalRule, "node1"), newEvidence(criticalRule, "node2"),
		newEvidence(api.RuleDedicatedResource, "node1"), newEvidence(api.RuleDeviceConflict, "node1")))
	c.requirePages("1", "1:dedicated-resource")
	c.clear(criticalRule, "node1")
	c.reviewAfter(time.Hour)
	standing, _ := c.tracker.Find("eu-1:1:node-overcommit")
	require.Equal(t, "node2 is over", standing.Summary)
	require.NotContains(t, standing.Description, "node1")
	require.Equal(t, []int{1, 1}, []int{standing.AlertCount, standing.ActiveCount})

	// The incident is open only because of node2, so a new breach of node1 is news.
	c.breach("node1")
	c.requirePages("3")
}

func TestFlappingConditionPagesOnce(t *testing.T) {
	c := newCell(t)
	for range 20 {
		c.breach("node1")
		c.clear(criticalRule, "node1")
		require.Len(t, c.reviewAfter(time.Minute), 1)
	}
	require.Empty(t, c.reviewAfter(5*time.Minute))
	c.requirePages("1", "1 cleared")
}

func TestBreachesPastTenJoinOneStormThatNamesEveryTenant(t *testing.T) {
	const breachCount = 3000
	c := newCell(t)
	var nodes []string
	for index := range breachCount {
		nodes = append(nodes, "node"+strconv.Itoa(index))
		c.breach(nodes[index], "tenant"+strconv.Itoa(index))
	}
	require.Len(t, c.deliver("pager"), 11)
	storms := c.tracker.List(api.IncidentFilter{Tenant: "tenant2999", Node: "node2999"}, false)
	require.Len(t, storms, 1)
	require.True(t, storms[0].Storm)
	require.Equal(t, breachCount-10, storms[0].AlertCount)
	require.Len(t, storms[0].Tenants, breachCount-10)

	c.raise(newAlert("another-scheduler", newEvidence(criticalRule, "other")))
	c.requirePages("3001")
	c.clear(criticalRule, append(nodes[:breachCount-1], "other")...)
	open := c.reviewAfter(time.Hour)
	require.Len(t, open, 1)
	require.Contains(t, open[0].Summary, "node2999 is over")
	c.clear(criticalRule, "node2999")
	require.Empty(t, c.reviewAfter(time.Hour))
}

func TestLastingStormForgetsTheSubjectsThatClearedLongAgo(t *testing.T) {
	const standingCount = 11
	c := newCell(t)
	for index := range 500 {
		node := "node" + strconv.Itoa(index)
		c.now = c.now.Add(time.Minute)
		c.breach(node)
		if index >= standingCount {
			c.clear(criticalRule, node)
		}
	}
	require.Len(t, c.deliver("pager"), standingCount)
	for node, expectedCount := range map[string]int{"node10": 1, "node400": 0, "node496": 1} {
		require.Len(t, c.tracker.List(api.IncidentFilter{Node: node}, false), expectedCount, node)
	}
	c.clear(criticalRule, "node10")
	require.Len(t, c.reviewAfter(time.Hour), standingCount-1, "the storm has followed its oldest condition")
}

func TestDistinctActorsOpenBoundedNumberOfIncidents(t *testing.T) {
	const alertCount, limit = 6000, 5000
	c := newCell(t)
	for index := range alertCount {
		c.now = c.now.Add(time.Millisecond)
		c.raise(newAlert(strconv.Itoa(index), newEvidence(criticalRule, strconv.Itoa(index))))
	}
	open := c.listOpen()
	require.Equal(t, limit+1, len(open))
	require.Empty(t, open[0].Actor)
	require.Equal(t, alertCount-limit, open[0].AlertCount)
}

func TestOmittedSubjectsKeepIncidentOpenUntilTheirGroupClears(t *testing.T) {
	c := newCell(t)
	group := rules.NewConditionKey(criticalRule, api.Subject{})
	alert := newAlert("", newEvidence(criticalRule, "node1"))
	alert.OmittedEvidence = []api.OmittedEvidence{{Rule: criticalRule, Count: 7, Condition: group}}
	alert.Tenants = []string{"omitted-tenant"}
	c.raise(alert)
	c.raise(alert)
	c.requirePages("1")
	c.clear(criticalRule, "node1")
	require.Contains(t, c.reviewAfter(time.Hour)[0].Description, "omitted-tenant")
	c.applyAction(cluster.Documents{Cleared: []ledger.Cleared{{Key: group}}})
	require.Empty(t, c.reviewAfter(time.Hour))
}

func TestWarningPagesOnceItHasStoodForItsDelay(t *testing.T) {
	c := newCell(t)
	c.raise(newAlert("", newEvidence(warningRule, "brief")))
	c.raise(newAlert("", newEvidence(warningRule, "lasting")))
	require.Empty(t, c.reviewAfter(59*time.Second))
	c.clear(warningRule, "brief")

	// Time alone decides nothing: the clearing could be among the unchecked actions.
	c.now = c.now.Add(time.Minute)
	c.applyReview(incident.Review{})
	c.requirePages()
	c.reviewAfter(0)
	c.requirePages("2:quota-exceeded")
	require.Len(t, c.reviewAfter(time.Hour), 1)
}

func TestRecentRecurrencesAddUp(t *testing.T) {
	for pause, expectedCount := range map[time.Duration]int{time.Minute: 1, 11 * time.Minute: 0} {
		c := newCell(t)
		for range 3 {
			c.raise(newAlert("", newEvidence(warningRule, "acme")))
			c.reviewAfter(25 * time.Second)
			c.clear(warningRule, "acme")
			c.reviewAfter(pause)
		}
		require.Len(t, c.deliver("pager"), expectedCount, "pauses of %v", pause)
	}
}

func TestWarningWithoutLastingConditionPagesAtOnce(t *testing.T) {
	c := newCell(t)
	event := newEvidence(warningRule, "acme")
	event.Condition = ""
	c.raise(newAlert("", event))
	c.requirePages("1:quota-exceeded")
	require.Empty(t, c.reviewAfter(5*time.Minute))
}

func TestMoreWarningsThanTimersPageAsOneStorm(t *testing.T) {
	c := newCell(t)
	for index := range 5000 {
		c.raise(newAlert("", newEvidence(warningRule, strconv.Itoa(index))))
	}
	require.Len(t, c.deliver("pager"), 1)
	require.Len(t, c.reviewAfter(time.Minute), 11)
}

func TestFirstSnapshotPagesItsCriticalConditionsAsOneSummary(t *testing.T) {
	c := newCell(t)
	alert := newAlert("", newEvidence(criticalRule, "node1"), newEvidence(api.RuleDedicatedResource, "node2"), newEvidence(warningRule, "acme"))
	alert.FirstSnapshot = true
	c.raise(alert)
	require.Len(t, c.reviewAfter(time.Hour), 1)
	c.requirePages("1:existing-conditions")

	// A further violation on a subject of the summary is an act of its own.
	c.breach("node1")
	c.requirePages("2")
	c.clear(criticalRule, "node1")
	c.clear(api.RuleDedicatedResource, "node2")
	require.Empty(t, c.reviewAfter(time.Hour))
}

func TestAdoptionOfManyNamespacesPagesOnce(t *testing.T) {
	c := newCell(t)
	for index := range 3500 {
		c.now = c.now.Add(100 * time.Millisecond)
		c.activate(ledger.CauseAdoption, newEvidence(api.RuleNetworkUnprotected, strconv.Itoa(index)))
		if index%100 == 0 {
			c.applyReview(incident.Review{Current: []string{"eu-1"}})
		}
	}
	c.reviewAfter(time.Minute)
	c.requirePages("1:existing-conditions")
}

func TestEachExpiredExceptionPagesWhatNoIncidentCovers(t *testing.T) {
	c := newCell(t)
	c.breach("paged")
	c.requirePages("1")
	c.activate(ledger.CauseExceptionExpired, newEvidence(criticalRule, "paged"))
	c.requirePages()
	for _, node := range []string{"node1", "node2"} {
		c.now = c.now.Add(time.Minute)
		c.version = 3
		c.activate(ledger.CauseExceptionExpired, newEvidence(criticalRule, node))
		c.requirePages(fmt.Sprintf("4:existing-conditions:%d", c.now.Unix()))
	}
}

func TestConditionOfASafeActionPagesIfItStands(t *testing.T) {
	c := newCell(t)
	c.activate(ledger.CauseAction, newEvidence(criticalRule, "transient"))
	c.activate(ledger.CauseAction, newEvidence(criticalRule, "standing"), newEvidence(warningRule, "acme"))
	require.Empty(t, c.reviewAfter(59*time.Second))
	c.clear(criticalRule, "transient")
	require.Equal(t, "Standing after an action that broke no rule: standing is over", c.reviewAfter(time.Second)[0].Summary)
	c.requirePages("2:existing-conditions")

	for index := range 100 {
		c.activate(ledger.CauseAction, newEvidence(criticalRule, fmt.Sprint("node", index)))
	}
	require.Len(t, c.reviewAfter(time.Minute), 11, "ten incidents and a storm")
}

func TestFindingsOfARecordedRulePageOnceTheRulePages(t *testing.T) {
	c := newCell(t)
	applyCounts := func(counts ...api.FindingCount) {
		c.applyEpoch(cluster.EpochOutcome{Evaluated: []int64{c.version}, Documents: cluster.Documents{HasFindingCounts: true, FindingCounts: counts}})
	}
	c.settings.Rules = map[api.Rule]config.RuleSetting{criticalRule: {Mode: config.ModeRecord}, warningRule: {Mode: config.ModeRecord}}
	c.applyConfig()
	c.breach("node1")
	applyCounts(api.FindingCount{Rule: criticalRule, Count: 1}, api.FindingCount{Rule: warningRule, Count: 1})
	require.Empty(t, c.reviewAfter(time.Hour))

	c.settings.Rules = nil
	c.applyConfig()
	open := c.reviewAfter(time.Hour)
	require.Len(t, open, 1)
	require.Equal(t, "Standing after a change of the configuration: 1 finding of node-overcommit", open[0].Summary)
	applyCounts()
	require.Empty(t, c.reviewAfter(time.Hour))
}

func TestForeignClaimThatNoActionViolatesPages(t *testing.T) {
	c := newCell(t)
	c.activate(ledger.CauseAction, newEvidence(api.RuleForeignClaim, "node1"))
	c.requirePages("1:existing-conditions")
}

func TestRetiredClusterNeverPages(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	c.settings.RetiredClusters = []string{"eu-1"}
	c.applyConfig()
	c.breach("node2")
	c.applyReview(incident.Review{Unchecked: []incident.UncheckedCluster{{Cluster: "eu-1"}}})
	c.requirePages("1", "1 retired")
}

func TestDeletedClusterPagesUnderNewIDs(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	c.applyLifecycle(cluster.Delete, 1)
	c.version = 0
	c.breach("node1")
	c.requirePages("1", fmt.Sprintf("1:%d", c.now.Unix()), "1 retired")
}

func TestOnlyARecurrenceOfAnOldActionIsSentAgain(t *testing.T) {
	for _, test := range []struct {
		// age is that of the first action, or 0 if it states no time. attachmentAge is that of the cluster.
		age, attachmentAge time.Duration
		isRepaired         bool
		expected           []string
	}{
		{time.Hour, 0, true, []string{"2:restored-1798761660"}},
		{0, 0, true, []string{"2:restored-1798761660"}},
		{time.Hour, 0, false, nil},
		{time.Second, 0, true, nil},
		{0, time.Hour, true, nil},
	} {
		c := newGroupingCell(t, "cell")
		c.applyAction(cluster.Documents{})
		c.now = c.now.Add(test.attachmentAge)
		alert := newAlert("scheduler", newEvidence(criticalRule, "node"))
		if test.age > 0 {
			alert.Time = c.now.Add(-test.age)
		}
		c.raise(alert)
		c.requirePages("2")
		for _, expected := range [][]string{test.expected, nil} {
			if test.isRepaired {
				c.clear(criticalRule, "node")
			}
			c.breach("node")
			c.reviewAfter(time.Minute)
			c.requirePages(expected...)
		}
	}
}
