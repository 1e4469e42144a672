package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func (c *cell) applyEvaluation(evaluation config.Evaluation) {
	c.settings.Evaluation = evaluation
	c.applyConfig()
}

// applyFindingCounts applies the result of a step without an action, such as that of a configuration.
func (c *cell) applyFindingCounts(counts ...api.FindingCount) {
	c.applyEpoch(cluster.EpochOutcome{Documents: cluster.Documents{HasFindingCounts: true, FindingCounts: counts}})
}

func newRecordingEvaluation(rule api.Rule) config.Evaluation {
	return config.Evaluation{Rules: map[api.Rule]config.RuleSetting{rule: {Mode: config.ModeRecord}}}
}

func TestStandingFindingPagesOnceItsRuleDoes(t *testing.T) {
	for name, testCase := range map[string]struct {
		before      config.Evaluation
		findingRule api.Rule
	}{
		"raised severity":         {config.Evaluation{Rules: map[api.Rule]config.RuleSetting{criticalRule: {Severity: api.SeverityWarning}}}, criticalRule},
		"retirement undone":       {config.Evaluation{RetiredClusters: []string{"eu-1"}}, criticalRule},
		"finding of another rule": {newRecordingEvaluation(api.RuleReleaseInUse), api.RuleUnallocatedClaim},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			c.applyEvaluation(testCase.before)
			c.applyFindingCounts(api.FindingCount{Rule: testCase.findingRule, Count: 1})
			c.applyEvaluation(config.Evaluation{})
			require.Len(t, c.reviewAfter(time.Minute), 1)
			c.applyFindingCounts()
			require.Empty(t, c.reviewAfter(time.Hour))
		})
	}
}

func TestFindingThatTheSameConfigurationRemovesDoesNotPage(t *testing.T) {
	c := newCell(t)
	c.applyEvaluation(newRecordingEvaluation(criticalRule))
	c.applyFindingCounts(api.FindingCount{Rule: criticalRule, Count: 1})
	c.applyEvaluation(config.Evaluation{})
	c.reviewAfter(time.Second)
	c.applyFindingCounts()
	c.reviewAfter(time.Minute)
	c.requirePages()
}

func TestFindingWithAnOpenIncidentDoesNotPageAgain(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	for _, count := range []int{1, 2, 2} {
		c.applyEvaluation(newRecordingEvaluation(criticalRule))
		c.applyFindingCounts(api.FindingCount{Rule: criticalRule, Count: count})
		c.applyEvaluation(config.Evaluation{})
		require.Len(t, c.reviewAfter(time.Minute), count)
	}
}

func TestNewFindingPagesAfterOneOfASummaryHasCleared(t *testing.T) {
	c := newCell(t)
	for index, counts := range [][]int{{2}, {1, 2}, {3, 2}} {
		c.applyEvaluation(newRecordingEvaluation(criticalRule))
		for _, count := range counts {
			c.applyFindingCounts(api.FindingCount{Rule: criticalRule, Count: count})
		}
		c.applyEvaluation(config.Evaluation{})
		require.Len(t, c.reviewAfter(time.Minute), index+1)
	}
}

func TestRuleThatBeginsToPageDuringItsCoverageGapPagesAtTheEnd(t *testing.T) {
	c := newCell(t)
	c.applyEvaluation(newRecordingEvaluation(criticalRule))
	gaps := []action.CoverageGap{{Reason: "a test", Rules: []string{string(criticalRule)}}}
	c.applyEpoch(cluster.EpochOutcome{Documents: cluster.Documents{HasCoverage: true, Coverage: gaps, HasFindingCounts: true}})
	c.applyEvaluation(config.Evaluation{})
	require.Empty(t, c.reviewAfter(time.Minute))
	counts := []api.FindingCount{{Rule: criticalRule, Count: 1}}
	c.applyEpoch(cluster.EpochOutcome{Documents: cluster.Documents{HasCoverage: true, HasFindingCounts: true, FindingCounts: counts}})
	require.Len(t, c.reviewAfter(time.Second), 1)
}

func TestLateExceptionHidesNoStandingFinding(t *testing.T) {
	c := newCell(t)
	c.applyEvaluation(newRecordingEvaluation(criticalRule))
	c.applyFindingCounts(api.FindingCount{Rule: criticalRule, Count: 1})
	c.applyEvaluation(config.Evaluation{})
	for range 2 {
		c.applyFindingCounts(api.FindingCount{Rule: criticalRule, Count: 1, ExceptedCount: 1, UnsuppressedCount: 1})
		require.Len(t, c.reviewAfter(time.Hour), 1, "nothing pages when the exception ends")
	}
}

func TestFindingPagesIfItsRuleIsSwitchedOnAsARetirementIsUndone(t *testing.T) {
	// The value names the findings that another rule has reported, while the key is off.
	for enabled, listed := range map[api.Rule]api.Rule{criticalRule: criticalRule, api.RuleUnallocatedClaim: api.RuleReleaseInUse} {
		c := newCell(t)
		c.applyEvaluation(config.Evaluation{RetiredClusters: []string{"eu-1"}, Rules: map[api.Rule]config.RuleSetting{enabled: {Mode: config.ModeOff}}})
		c.applyFindingCounts(api.FindingCount{Rule: listed, Count: 1})
		c.applyEvaluation(config.Evaluation{})
		c.applyFindingCounts(api.FindingCount{Rule: enabled, Count: 1})
		require.Len(t, c.reviewAfter(time.Minute), 1, enabled)
	}
}
