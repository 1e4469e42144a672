package incident_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

func TestOneTenantCannotDisplaceTheResolvedIncidentsOfAnother(t *testing.T) {
	for featureVersion, expectedCount := range map[uint64]int{feature.Release020: 0, feature.Release030: 30} {
		c := newCell(t)
		c.setReceivers()
		c.tracker.ApplyFeatureVersion(featureVersion, c.now)
		for index := range 1130 {
			node, tenant := fmt.Sprint("node", index), "globex"
			if index < 30 {
				tenant = "acme"
			}
			c.breach(node, tenant)
			c.clear(criticalRule, node)
			c.now = c.now.Add(time.Hour)
			c.applyReview(incident.Review{Current: []string{"eu-1"}})
		}
		require.Len(t, c.tracker.List(api.IncidentFilter{Tenant: "acme"}, true), expectedCount)
		require.Len(t, c.tracker.List(api.IncidentFilter{}, true), 1000)
	}
}

func TestIncidentOfAnUncheckedClusterIsActiveUntilItIsCurrent(t *testing.T) {
	c := newCell(t)
	c.applyReview(incident.Review{Unchecked: []incident.UncheckedCluster{{Cluster: "eu-1", CheckedVersion: 7, Reason: api.ReasonGap}}})
	for state, expected := range map[api.State]string{api.StateUnchecked: "open, active", api.StateCurrent: "open, inactive"} {
		open := c.listOpen()
		incident.AnnotateIncidents(open, &api.Status{Clusters: []api.ClusterStatus{{Cluster: "eu-1", CheckedVersion: 7, State: state}}})
		require.Equal(t, expected, display.FormatIncidentState(&open[0]))
		require.Len(t, display.ListRunbookRules(display.ListIncidentRules(&open[0])), 1)
	}
}
