package incident_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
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

func TestIncidentKeepsAllItsNodesAndTenants(t *testing.T) {
	const alertCount, nameCount = 4, 4000
	c := newCell(t)
	c.tracker.ApplyFeatureVersion(feature.Release031, c.now)
	for index := range alertCount {
		alert := newAlert("scheduler", newEvidence(criticalRule, "listed"))
		omitted := api.OmittedEvidence{Rule: criticalRule, Count: nameCount, Condition: "group"}
		for offset := range nameCount {
			omitted.Nodes = append(omitted.Nodes, fmt.Sprintf("n%d-%04d", index, offset))
		}
		omitted.Tenants = omitted.Nodes
		alert.OmittedEvidence, alert.Tenants, alert.HasCompleteLists = []api.OmittedEvidence{omitted}, omitted.Tenants, true
		c.raise(alert)
	}
	require.Len(t, c.tracker.List(api.IncidentFilter{Node: "n3-3999", Tenant: "n3-3999"}, true), 1)
	require.Empty(t, c.tracker.List(api.IncidentFilter{Node: "other"}, true))
}
