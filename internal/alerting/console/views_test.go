package console

import (
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

func TestTenantsHaveDistinctColorsThatAreEqualOnBothPages(t *testing.T) {
	usage := &api.CounterUsage{Used: "100", Limit: 9}
	state := intervals.TimelineState{Counters: []api.Evidence{{Subject: api.Subject{Node: "n", Counter: "gpu"}, Counter: usage}}}
	for index := range 100 {
		state.Holders = append(state.Holders, &api.Holding{Tenant: fmt.Sprint(index), Node: "n", Requests: map[string]int64{"gpu": 1}})
	}
	names := map[string]string{}
	for _, series := range (&HolderPage{Timeline: intervals.Timeline{States: []intervals.TimelineState{state}}}).ListPlots()[0].Series {
		names[series.Color] = series.Name
	}
	require.Len(t, names, len(state.Holders))
	holders := []api.Holder{{Tenant: "1", Charge: 1, Version: 1}, {Tenant: "0", Charge: 1, Version: 2}}
	for index, series := range buildPlot(&api.Alert{Version: 2}, &api.Evidence{Counter: usage, Holders: holders}).Series[:len(holders)] {
		require.Equal(t, holders[index].Tenant, names[series.Color])
	}
}

func TestPageOfARetiredClusterCountsItsFindings(t *testing.T) {
	findings := []api.FindingCount{{Rule: api.RuleNodeOvercommit, Severity: api.SeverityCritical, Count: 3}}
	require.Contains(t, renderOverview(t, api.ClusterStatus{Findings: findings, Retired: true}), "node-overcommit: 3")
}

func TestOffsetAfterTheLastIncidentSelectsTheLastPage(t *testing.T) {
	for incidentCount, expectedRowCount := range map[int]int{0: 0, 1: 1, PageLength: PageLength, 2*PageLength + 30: 30} {
		list := IncidentList{View: &View{IsConfirmed: true}, Offset: 500}
		list.SetRows(make([]api.Incident, incidentCount))
		require.Len(t, list.Incidents, expectedRowCount)
	}
}

func TestTileCallsNoVersionBothCheckedAndUnchecked(t *testing.T) {
	for version, expected := range map[int64]string{12: "Checked to 12, unchecked after that version", 13: "Checked to 12, unchecked up to version 13"} {
		cluster := api.ClusterStatus{State: api.StateUnchecked, Reason: api.ReasonNoQuorum, CheckedVersion: 12, UncheckedUpToVersion: &version}
		require.Contains(t, renderOverview(t, cluster), expected)
	}
}

func TestRunbookShowsCodeSpansAsCode(t *testing.T) {
	response := httptest.NewRecorder()
	require.NoError(t, WriteView(response, "incident", &IncidentPage{View: &View{}, Incident: &api.Incident{Rule: api.RuleNodeOvercommit}}))
	require.Contains(t, response.Body.String(), "<code>used</code>")
	require.NotRegexp(t, "</strong>.*`", response.Body.String())
}
