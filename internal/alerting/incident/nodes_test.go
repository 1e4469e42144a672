package incident_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

func TestNodeFilterMatchesSubjectsThatAnIncidentDoesNotList(t *testing.T) {
	const alertCount = 100
	c := newCell(t)
	for index := range alertCount {
		alert := newAlert("scheduler", newEvidence(criticalRule, fmt.Sprint("listed", index)))
		alert.Evidence[0].Condition = "group"
		alert.OmittedEvidence = []api.OmittedEvidence{{Rule: criticalRule, Count: 1, Condition: "group", Nodes: api.NodeList{fmt.Sprint("omitted", index)}}}
		c.raise(alert)
	}
	for _, isResolved := range []bool{false, true} {
		require.Equal(t, isResolved, len(c.reviewAfter(time.Hour)) == 0)
		for index := range alertCount {
			require.Len(t, c.tracker.List(api.IncidentFilter{Node: fmt.Sprint("listed", index)}, true), 1)
			require.Len(t, c.tracker.List(api.IncidentFilter{Node: fmt.Sprint("omitted", index)}, true), 1)
		}
		require.Empty(t, c.tracker.List(api.IncidentFilter{Node: "other"}, true))
		c.applyAction(cluster.Documents{Cleared: []ledger.Cleared{{Key: "group"}}})
	}
}
