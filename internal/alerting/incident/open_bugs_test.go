package incident_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenBugIncidentStateGrowsWithoutBound(t *testing.T) {
	const breachCount = 10_000
	c := newCell(t)
	var stateBytes [2]int
	for round := range stateBytes {
		for index := range breachCount {
			c.raise(newAlert("scheduler", newEvidence(criticalRule, strconv.Itoa(round*breachCount+index))))
		}
		stateBytes[round] = len(c.tracker.Freeze()())
	}
	require.Greater(t, stateBytes[1], stateBytes[0]*3/2, "the bug is fixed: make this an ordinary test, and remove its known issue")
	t.Skipf("expected failure: each standing breach adds %d bytes of state", (stateBytes[1]-stateBytes[0])/breachCount)
}
