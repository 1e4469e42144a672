package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// newCellWithSilentSource returns a cell whose source has sent its last heartbeat outage ago.
func newCellWithSilentSource(t *testing.T, outage time.Duration) *cell {
	c := newCell(t)
	c.tracker.ApplyFeatureVersion(feature.Release030, c.now)
	c.applyEpoch(cluster.EpochOutcome{Heartbeat: true})
	c.now = c.now.Add(outage)
	return c
}

// applyUnprotected applies an action that begins or ends network-unprotected on subject.
func (c *cell) applyUnprotected(subject string, isActive, isReplayed bool) {
	var documents cluster.Documents
	if evidence := newEvidence(api.RuleNetworkUnprotected, subject); isActive {
		documents.Alerts = []api.Alert{newAlert("", evidence)}
	} else {
		documents.Cleared = []ledger.Cleared{{Key: evidence.Condition}}
	}
	if isReplayed {
		documents.ReplayedWindows = []api.VersionRange{{From: c.version + 1, To: c.version + 1}}
	}
	c.applyAction(documents)
}

// A breach of a millisecond and one that lasted for the whole outage give the same replayed actions.
func TestReplayedBreachesPageAsOneWarning(t *testing.T) {
	for name, testCase := range map[string]struct {
		outage                         time.Duration
		isStartReplayed, isEndReplayed bool
		expectedCount                  int
	}{
		"both ends in the outage":          {10 * time.Second, true, true, 1},
		"start in the outage":              {10 * time.Second, true, false, 1},
		"outage shorter than the delay":    {4 * time.Second, true, true, 0},
		"source that has kept exact times": {10 * time.Second, false, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCellWithSilentSource(t, testCase.outage)
			for _, subject := range []string{"acme", "globex"} {
				c.applyUnprotected(subject, true, testCase.isStartReplayed)
				c.applyUnprotected(subject, false, testCase.isEndReplayed)
			}
			open := c.reviewAfter(time.Second)
			require.Len(t, open, testCase.expectedCount)
			for _, warning := range open {
				require.Equal(t, api.SeverityWarning, warning.Severity)
				require.Equal(t, api.RuleNetworkUnprotected, warning.Rule)
				require.Len(t, warning.Subjects, 2)
				require.Contains(t, warning.Summary, "Duration unknown")
				require.Contains(t, warning.Description, "routine work, or have outlasted")
			}
			c.applyUnprotected("acme", true, false)
			open = c.reviewAfter(5 * time.Second)
			require.Len(t, open, testCase.expectedCount+1, "the warning covers no later breach")
			require.Equal(t, api.SeverityCritical, open[0].Severity)
		})
	}
}

func TestReplayedBreachThatStandsPagesAtItsOwnSeverity(t *testing.T) {
	c := newCellWithSilentSource(t, time.Minute)
	c.applyUnprotected("acme", true, true)
	require.Empty(t, c.reviewAfter(time.Second))
	require.Equal(t, api.SeverityCritical, c.reviewAfter(4 * time.Second)[0].Severity)
}

func TestPageSaysThatItsEndWasReplayed(t *testing.T) {
	c := newCellWithSilentSource(t, 0)
	c.applyUnprotected("acme", true, false)
	c.now = c.now.Add(time.Minute)
	c.applyUnprotected("acme", false, true)
	open := c.reviewAfter(time.Second)
	require.Equal(t, api.SeverityCritical, open[0].Severity)
	require.Contains(t, open[0].Description, "It ended while the source was not following")
}

func TestHeartbeatCountsOnceTheChainReachesIt(t *testing.T) {
	for name, testCase := range map[string]struct {
		chainEnd      int64
		expectedCount int
	}{
		"the replayed actions precede the heartbeat": {99, 1},
		"only later actions are missing":             {100, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCellWithSilentSource(t, time.Minute)
			c.applyEpoch(cluster.EpochOutcome{Heartbeat: true, State: cluster.ChainState{Highest: 100, Gap: true}})
			c.applyEpoch(cluster.EpochOutcome{Heartbeat: true, State: cluster.ChainState{End: testCase.chainEnd, Highest: 200, Gap: true}})
			c.applyUnprotected("acme", true, true)
			c.applyUnprotected("acme", false, true)
			require.Len(t, c.reviewAfter(time.Second), testCase.expectedCount)
		})
	}
}
