package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

var oneCriticalFinding = api.FindingCount{Rule: criticalRule, Count: 1}

// beginCoverageGap applies an action that hides the findings of criticalRule.
func (c *cell) beginCoverageGap() {
	c.applyAction(cluster.Documents{HasFindingCounts: true, HasCoverage: true, Coverage: []action.CoverageGap{{Rules: []string{string(criticalRule)}}}})
}

func (c *cell) endCoverageGap(counts ...api.FindingCount) {
	c.applyAction(cluster.Documents{HasFindingCounts: len(counts) > 0, FindingCounts: counts, HasCoverage: true})
}

func TestRuleThatIsEnabledDuringCoverageGapPagesAfterIt(t *testing.T) {
	for name, before := range map[string]config.Evaluation{
		"mode":              newRecordingEvaluation(criticalRule),
		"raised severity":   {Rules: map[api.Rule]config.RuleSetting{criticalRule: {Severity: api.SeverityWarning}}},
		"retirement undone": {RetiredClusters: []string{"eu-1"}},
	} {
		for order, isGapFirst := range map[string]bool{"during the gap": true, "just before the gap": false} {
			t.Run(name+" "+order, func(t *testing.T) {
				c := newCell(t)
				c.applyEvaluation(before)
				c.applyFindingCounts(oneCriticalFinding)
				if isGapFirst {
					c.beginCoverageGap()
				}
				c.applyEvaluation(config.Evaluation{})
				c.beginCoverageGap()
				require.Empty(t, c.reviewAfter(time.Hour))
				require.Nil(t, c.tracker.NewReviewCommand(incident.Review{CheckedAt: c.now, Current: []string{"eu-1"}}))
				c.endCoverageGap(oneCriticalFinding)
				require.Len(t, c.reviewAfter(time.Minute), 1)
			})
		}
	}
}

func TestSummaryOfStandingFindingsOutlastsCoverageGap(t *testing.T) {
	c := newCell(t)
	c.applyEvaluation(newRecordingEvaluation(criticalRule))
	c.applyFindingCounts(oneCriticalFinding)
	c.applyEvaluation(config.Evaluation{})
	require.Len(t, c.reviewAfter(time.Minute), 1)
	c.beginCoverageGap()
	c.applyEvaluation(newRecordingEvaluation(criticalRule))
	c.applyEvaluation(config.Evaluation{})
	c.endCoverageGap(oneCriticalFinding)
	require.Len(t, c.reviewAfter(time.Hour), 1)
	require.Len(t, c.deliver("pager"), 1)
	c.beginCoverageGap()
	c.endCoverageGap()
	require.Empty(t, c.reviewAfter(time.Hour))
}

func TestCriticalFindingPagesOnceTheWarningThatLeftItDoes(t *testing.T) {
	for _, warning := range []api.Rule{api.RuleCapacityShrunk, api.RuleAdmissionOvercommit} {
		c := newCell(t)
		c.applyEvaluation(newRecordingEvaluation(warning))
		c.applyFindingCounts(oneCriticalFinding)
		c.applyEvaluation(config.Evaluation{})
		require.Len(t, c.reviewAfter(time.Minute), 1, warning)
		c.applyFindingCounts()
		require.Empty(t, c.reviewAfter(time.Hour))
	}
}
