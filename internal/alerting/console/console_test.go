package console

import (
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func renderOverview(t *testing.T, cluster api.ClusterStatus) string {
	view := &View{IsConfirmed: true, Filter: api.IncidentFilter{Cluster: "eu-1"}}
	cluster.Cluster = "eu-1"
	view.Status.Quorum, view.Status.Clusters = true, []api.ClusterStatus{cluster}
	response := httptest.NewRecorder()
	require.NoError(t, WriteView(response, "overview", &Overview{View: view, Incidents: IncidentList{View: view}, Alerts: AlertList{View: view}}))
	return response.Body.String()
}

func TestPlotCrossesLimitAtVersionOfUnlistedViolator(t *testing.T) {
	plotted := buildPlot(&api.Alert{Version: 53}, &api.Evidence{
		Counter: &api.CounterUsage{Used: "63", Limit: 60}, HolderCount: 43,
		Holders: []api.Holder{{Tenant: "acme", Charge: 16, Version: 8}, {Tenant: "globex", Charge: 4, Version: 12}},
	})
	require.Len(t, plotted.Columns, 3)
	for index, bar := range plotted.Series[len(plotted.Series)-1].Bars {
		version := plotted.Columns[index].Version
		require.Equal(t, version == 53, bar.Y < plotted.LimitY, "version %d", version)
	}
}

func TestRetiredClusterHasNoEmptyListOfFindings(t *testing.T) {
	html := renderOverview(t, api.ClusterStatus{Retired: true, CheckedVersion: 3})
	require.NotContains(t, html, ">None<")
	require.Contains(t, html, "the cluster is retired")
}

func TestVersionBarShowsEachRangeOnce(t *testing.T) {
	segmentPattern := regexp.MustCompile(`<rect class="(\w+)"[^>]*><title>Versions ([^<]*)`)
	for name, example := range map[string]struct {
		cluster  api.ClusterStatus
		expected []string
	}{
		"NoAction": {api.ClusterStatus{State: api.StateCurrent}, nil},
		"Silent":   {api.ClusterStatus{CheckedVersion: 3, UncheckedUpToVersion: new(int64(3))}, []string{"checked 1 to 3", "pending after 3"}},
		"LostBeforeGap": {
			api.ClusterStatus{CheckedVersion: 9000, UncheckedUpToVersion: new(int64(9002)), LostWindows: []api.VersionRange{{From: 8998, To: 8999}}},
			[]string{"checked 1 to 8997", "lost 8998 to 8999", "checked 9000 to 9000", "pending 9001 to 9002"},
		},
		"UncoveredWindow": {
			api.ClusterStatus{State: api.StateCurrent, CheckedVersion: 9, UncoveredWindows: []api.VersionRange{{From: 3, To: 4}}},
			[]string{"checked 1 to 2", "lost 3 to 4", "checked 5 to 9"},
		},
		"OverlappingWindows": {
			api.ClusterStatus{
				State: api.StateCurrent, CheckedVersion: 9,
				LostWindows: []api.VersionRange{{From: 3, To: 4}, {From: 6, To: 8}}, DisputedWindows: []api.VersionRange{{From: 1, To: 6}},
			},
			[]string{"lost 1 to 6", "lost 7 to 8", "checked 9 to 9"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			var actual []string
			for _, match := range segmentPattern.FindAllStringSubmatch(renderOverview(t, example.cluster), -1) {
				actual = append(actual, match[1]+" "+match[2])
			}
			require.Equal(t, example.expected, actual)
			var endX float64
			for _, segment := range (Tile{ClusterStatus: &example.cluster}).ListSegments() {
				require.InDelta(t, endX, segment.X, 1e-6)
				require.True(t, segment.Class == "checked" || segment.Width > 2, segment)
				endX += segment.Width
			}
			require.Less(t, endX, barWidth+1e-6)
		})
	}
}

func TestClusterWithUncheckedHistoryIsNotGreen(t *testing.T) {
	for note, cluster := range map[string]api.ClusterStatus{
		"1 uncovered window": {UncoveredWindows: []api.VersionRange{{From: 3, To: 4}}},
		"audit outage":       {HasAuditOutage: true},
	} {
		cluster.State, cluster.CheckedVersion = api.StateCurrent, 9
		banner := summarizeClusters([]api.ClusterStatus{cluster}, nil)
		require.Equal(t, levelNote, banner.Level)
		require.Contains(t, banner.Text, note)
		require.Contains(t, renderOverview(t, cluster), note+"</small>")
	}
}

func TestWhatIsActiveComesFirst(t *testing.T) {
	list := IncidentList{}
	list.SetRows([]api.Incident{
		{ID: "ended", Severity: api.SeverityCritical, AlertCount: 1000},
		{ID: "active", Severity: api.SeverityCritical, AlertCount: 1, ActiveCount: 1},
	})
	require.Equal(t, "active", list.Incidents[0].ID)

	view := &View{IsConfirmed: true, OpenIncidents: []api.Incident{{Cluster: "a", Severity: api.SeverityCritical}}}
	view.Status.Quorum, view.Status.Clusters = true, []api.ClusterStatus{
		{Cluster: "a", State: api.StateCurrent},
		{Cluster: "b", State: api.StateUnchecked},
		{Cluster: "c", State: api.StateCurrent, Findings: []api.FindingCount{{Severity: api.SeverityCritical, Count: 1}}},
	}
	tiles := (&Overview{View: view}).ListTiles()
	require.Equal(t, []string{"c", "b", "a"}, []string{tiles[0].Cluster, tiles[1].Cluster, tiles[2].Cluster})
	require.Contains(t, view.GetBanner().Text, "Critical: c. Cluster b is unchecked")
}

func TestBannerNamesAnUnreachableNode(t *testing.T) {
	view := &View{IsConfirmed: true}
	view.Status.Quorum, view.Status.Clusters = true, []api.ClusterStatus{{Cluster: "a", State: api.StateCurrent}}
	view.Status.Members = []api.Member{{Name: "n1", Reachable: true}, {Name: "n2"}, {Name: "n3", Reachable: true}}
	require.Equal(t, Banner{levelWarning, "1 cluster current. 0 open incidents. Of the cell's 3 nodes, n2 cannot be reached."}, view.GetBanner())
}
