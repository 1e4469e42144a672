package console

import (
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// Each case requires the wrong text, so it fails once that is corrected.
func TestOpenBugMisleadingViews(t *testing.T) {
	for name, requireWrongView := range map[string]func(*testing.T){
		"two tenants have one color": func(t *testing.T) {
			state := intervals.TimelineState{Counters: []api.Evidence{{Subject: api.Subject{Node: "n", Counter: "gpu"}, Counter: &api.CounterUsage{Used: "9", Limit: 9}}}}
			for index := range 9 {
				state.Holders = append(state.Holders, &api.Holding{Tenant: fmt.Sprint(index), Node: "n", Requests: map[string]int64{"gpu": 1}})
			}
			series := (&HolderPage{Timeline: intervals.Timeline{States: []intervals.TimelineState{state}}}).ListPlots()[0].Series
			require.Equal(t, series[0].Color, series[8].Color)
		},
		"a retired cluster with findings has nothing to show": func(t *testing.T) {
			findings := []api.FindingCount{{Rule: api.RuleNodeOvercommit, Severity: api.SeverityCritical, Count: 3}}
			require.Contains(t, renderOverview(t, api.ClusterStatus{Findings: findings}), "node-overcommit: 3")
			require.NotContains(t, renderOverview(t, api.ClusterStatus{Findings: findings, Retired: true}), "node-overcommit")
		},
		"an offset after the last incident reads None": func(t *testing.T) {
			list := IncidentList{View: &View{IsConfirmed: true}, Offset: 500}
			list.SetRows([]api.Incident{{ID: "open"}})
			require.Empty(t, list.Incidents)
			require.Equal(t, noRowsText, list.DescribeEmptyList())
		},
		"one version is both checked and unchecked": func(t *testing.T) {
			cluster := api.ClusterStatus{State: api.StateUnchecked, Reason: api.ReasonNoQuorum, CheckedVersion: 12, UncheckedUpToVersion: new(int64(12))}
			require.Contains(t, renderOverview(t, cluster), "Checked to 12, unchecked up to version 12")
		},
		"a runbook has raw backquotes": func(t *testing.T) {
			response := httptest.NewRecorder()
			require.NoError(t, WriteView(response, "incident", &IncidentPage{View: &View{}, Incident: &api.Incident{Rule: api.RuleNodeOvercommit}}))
			require.Regexp(t, "</strong>.*`used`", response.Body.String())
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireWrongView(t)
			t.Skip("expected failure")
		})
	}
}
