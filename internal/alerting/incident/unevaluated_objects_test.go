package incident_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func newUnevaluatedGap(tenant string) action.CoverageGap {
	return action.CoverageGap{Reason: "pods " + tenant + "/web", Rules: []string{action.FormatUnevaluatedRule(tenant)}}
}

// newCellWithUnevaluatedObject calls prepare before acme writes such an object.
func newCellWithUnevaluatedObject(t *testing.T, prepare func(*cell)) *cell {
	c := newCell(t)
	c.tracker.ApplyFeatureVersion(feature.Release031, c.now)
	c.applyAction(cluster.Documents{})
	prepare(c)
	c.applyAction(cluster.Documents{
		HasCoverage: true, Coverage: []action.CoverageGap{newUnevaluatedGap("acme")},
		UncoveredWindows: []api.VersionRange{{From: c.version + 1, To: math.MaxInt64}}, CoverageLossVersion: c.version + 1,
	})
	return c
}

func listSummaries(incidents []api.Incident) (summaries []string) {
	for _, open := range incidents {
		summaries = append(summaries, open.Summary)
	}
	return summaries
}

func TestUnevaluatedObjectsPageForEachTenantAndHideNoOtherLoss(t *testing.T) {
	c := newCellWithUnevaluatedObject(t, func(*cell) {})
	const acme, globex = "eu-1 lost coverage: pods acme/web", "eu-1 lost coverage: pods globex/web"
	require.Equal(t, []string{acme}, listSummaries(c.reviewAfter(time.Hour)))

	gaps := []action.CoverageGap{newUnevaluatedGap("acme"), newUnevaluatedGap("globex")}
	c.applyAction(cluster.Documents{HasCoverage: true, Coverage: gaps, CoverageLossVersion: 3})
	require.ElementsMatch(t, []string{acme, globex}, listSummaries(c.reviewAfter(time.Hour)))

	gaps = append(gaps[1:], action.CoverageGap{Rules: []string{"volume-conflict"}})
	c.applyAction(cluster.Documents{HasCoverage: true, Coverage: gaps, CoverageLossVersion: 4})
	require.ElementsMatch(t, []string{globex, "eu-1 lost the coverage of a rule at version 4"}, listSummaries(c.reviewAfter(time.Hour)))

	c.applyAction(cluster.Documents{HasCoverage: true, UncoveredWindows: []api.VersionRange{{From: 2, To: 4}}})
	require.Empty(t, c.reviewAfter(time.Hour))
}

func TestUnevaluatedObjectKeepsOnlyItsTenantsIncidentsOpen(t *testing.T) {
	for tenant, expectedCount := range map[string]int{"acme": 2, "globex": 1} {
		c := newCellWithUnevaluatedObject(t, func(c *cell) {
			alert := newAlert("", newEvidence(warningRule, tenant, "acme", "globex"))
			alert.Tenants = []string{"acme", "globex"}
			c.raise(alert)
			require.Len(t, c.reviewAfter(time.Hour), 1)
		})
		c.clear(warningRule, tenant)
		require.Len(t, c.reviewAfter(time.Hour), expectedCount, tenant)
		c.applyAction(cluster.Documents{HasCoverage: true, UncoveredWindows: []api.VersionRange{{From: 3, To: 4}}})
		require.Empty(t, c.reviewAfter(time.Hour))
	}
}
