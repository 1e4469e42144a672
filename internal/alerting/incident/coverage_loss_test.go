package incident_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestLossOfCoveragePagesOnceUntilItEnds(t *testing.T) {
	c := newCell(t)
	applyWindows := func(windows ...api.VersionRange) []api.Incident {
		c.applyAction(cluster.Documents{UncoveredWindows: windows})
		return c.reviewAfter(time.Hour)
	}
	require.Len(t, applyWindows(api.VersionRange{From: 1, To: math.MaxInt64}), 1)
	require.Len(t, applyWindows(), 1)
	require.Empty(t, applyWindows(api.VersionRange{From: 1, To: 2}))
	require.Len(t, c.deliver("pager"), 2)

	require.Len(t, applyWindows(api.VersionRange{From: 1, To: 2}, api.VersionRange{From: 4, To: math.MaxInt64}), 1)
	c.epoch = "eu-1@2"
	require.Empty(t, applyWindows())
}

func TestPartialGapKeepsIncidentOpenOnlyDuringALoss(t *testing.T) {
	for _, windows := range [][]api.VersionRange{nil, {{From: 1, To: math.MaxInt64}}} {
		c := newCell(t)
		c.breach("node1")
		c.clear(criticalRule, "node1")
		gaps := []action.CoverageGap{{Rules: []string{string(criticalRule) + "/claims"}}}
		c.applyAction(cluster.Documents{HasCoverage: true, Coverage: gaps, UncoveredWindows: windows})
		require.Len(t, c.reviewAfter(time.Hour), 2*len(windows))
		if windows != nil {
			c.applyAction(cluster.Documents{UncoveredWindows: []api.VersionRange{{From: 1, To: 2}}})
			require.Empty(t, c.reviewAfter(time.Hour))
		}
	}
}

func TestLossAtTheVersionOfAnEmptyWindowPages(t *testing.T) {
	c := newCell(t)
	for index, last := range []int64{math.MaxInt64, 0, math.MaxInt64} {
		c.applyAction(cluster.Documents{UncoveredWindows: []api.VersionRange{{From: 1, To: last}}})
		require.Len(t, c.reviewAfter(time.Hour), 1-index%2)
	}
}

// newClosedLoss returns a cell that never covered host-access, and whose incident for the loss of volume-conflict is closed.
func newClosedLoss(t *testing.T) *cell {
	c := newCell(t)
	gaps := []action.CoverageGap{{Rules: []string{"host-access", "volume-conflict"}}}
	c.applyAction(cluster.Documents{HasCoverage: true, Coverage: gaps, UncoveredWindows: []api.VersionRange{{From: 1, To: math.MaxInt64}}})
	require.NoError(t, c.tracker.Close(t.Context(), c, c.listOpen()[0].ID, c.buildWrite(api.OperatorNote{At: c.now})))
	c.settings.Rules = map[api.Rule]config.RuleSetting{warningRule: {Mode: config.ModeOff}}
	c.applyConfig()
	return c
}

func (c *cell) applyGap(names ...string) []api.Incident {
	c.applyAction(cluster.Documents{HasCoverage: true, Coverage: []action.CoverageGap{{Rules: names}}})
	return c.reviewAfter(time.Hour)
}

func TestOnlyAFurtherLossOfCoveragePagesAfterAClosure(t *testing.T) {
	c := newClosedLoss(t)
	require.Empty(t, c.applyGap("host-access/pods", "volume-conflict", string(warningRule)))
	require.Len(t, c.applyGap("volume-conflict", "network-exposed"), 1)
	require.Len(t, c.applyGap("volume-conflict", "network-exposed", "node-overcommit"), 1)
	c.applyAction(cluster.Documents{HasCoverage: true, UncoveredWindows: []api.VersionRange{{From: 1, To: 4}}})
	require.Empty(t, c.reviewAfter(time.Hour))
}

func TestFurtherLossThatEndsWithItsWindowPagesAndResolves(t *testing.T) {
	c := newClosedLoss(t)
	c.applyAction(cluster.Documents{HasCoverage: true, CoverageLossVersion: 2, UncoveredWindows: []api.VersionRange{{From: 1, To: 2}}})
	require.Len(t, c.listOpen(), 1)
	require.Empty(t, c.reviewAfter(time.Hour))
}
