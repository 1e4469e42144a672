package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

func TestMain(m *testing.M) {
	serveAgentsIfRequested()
	m.Run()
}

func TestLatenciesAreGroupedByDueTime(t *testing.T) {
	var samples []sample
	for milliseconds := time.Duration(1000); milliseconds > 0; milliseconds-- {
		samples = append(samples, sample{dueOffset: 9 * time.Second, latency: milliseconds * time.Millisecond})
	}
	var measured result
	measured.setLatencies(append(samples, sample{dueOffset: 20 * time.Second, latency: 5 * time.Second}))
	require.Equal(t, []latency{{1000, 500, 990, 999, 1000}, {}, {1, 5000, 5000, 5000, 5000}}, measured.Intervals)
	require.Equal(t, latency{1001, 501, 991, 1000, 5000}, measured.Latency)
}

func TestBusyCoresAreTheFirstOfEachSet(t *testing.T) {
	o, err := parseOptions([]string{"--cpu-sets=0-7,8-9", "--busy-cores=2"})
	require.NoError(t, err)
	require.Equal(t, []int{0, 1, 8, 9}, o.busyCPUs)
	_, err = parseOptions([]string{"--cpu-sets=0-7,8", "--busy-cores=2"})
	require.ErrorContains(t, err, `"8", expected a range of at least 2 CPUs`)
	_, err = parseOptions([]string{"--busy-cores=2"})
	require.ErrorContains(t, err, "together with --cpu-sets")
}

func TestBenchmarkVerifiesALocalCell(t *testing.T) { requireVerifiedLocalCell(t) }

func TestBenchmarkRunsAgentsInFurtherProcesses(t *testing.T) {
	requireVerifiedLocalCell(t, "--agents-per-process=1")
}

func requireVerifiedLocalCell(t *testing.T, extraArguments ...string) {
	o, err := parseOptions(append([]string{
		"--preset=tiny", "--seed=1", "--rate=1000", "--duration=2s", "--jitter=50ms", "--duplicate-rate=0.1",
		"--loss-rate=0.002", "--secure", "--directory", t.TempDir(),
	}, extraArguments...))
	require.NoError(t, err)
	measured, err := runBenchmark(t.Context(), o)
	require.NoError(t, err)
	require.True(t, measured.Verified)
	require.Positive(t, measured.Latency.P50)
	require.Len(t, measured.Nodes, 3)
	for _, usage := range measured.Nodes {
		require.Positive(t, usage.LogBytesPerAction)
	}
}

func TestBenchmarkVerifiesEachDisturbance(t *testing.T) {
	binary, err := localcell.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	for kind := range disturbanceDefaults {
		o, err := parseOptions([]string{
			"--preset=tiny", "--seed=1", "--rate=1000", "--duration=500ms", "--cell-size=1", "--binary", binary, "--directory", t.TempDir(),
			"--disturbance", kind, "--disturbance-after=100ms", "--disturbance-nodes=20", "--disturbance-actions=5000",
		})
		require.NoError(t, err)
		measured, err := runBenchmark(t.Context(), o)
		require.NoError(t, err, kind)
		require.True(t, measured.Verified)
		require.Positive(t, measured.Disturbance.Seconds)
	}
	_, err = parseOptions([]string{"--disturbance=flood"})
	require.ErrorContains(t, err, "expected snapshot, storm, gap or overload")
}

func TestBenchmarkVerifiesAReleaseFromEachSender(t *testing.T) {
	binary, err := localcell.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	for _, sender := range [][]string{{"--sender=agents"}, {"--sender=relay"}, {"--sender=http", "--encoding=json", "--hedge-after=1ms"}} {
		o, err := parseOptions(append(sender,
			"--preset=bad-release", "--clusters=120", "--nodes=100", "--tenants=10", "--pods-per-node=5", "--seed=1", "--rate=4000",
			"--duration=500ms", "--release-after=100ms", "--cell-size=1", "--binary", binary, "--directory", t.TempDir(),
		))
		require.NoError(t, err)
		measured, err := runBenchmark(t.Context(), o)
		require.NoError(t, err, sender)
		require.True(t, measured.Verified)
		require.Positive(t, measured.Release.Largest.SampleCount)
		require.Positive(t, measured.Release.OtherAffected.SampleCount)
	}
}

func TestVerificationWaitsUntilANodeHasItsHistory(t *testing.T) {
	phases := []api.Phase{api.PhaseCatchingUp, api.PhaseRepairing, api.PhaseServing}
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		phase := phases[min(int(requestCount.Add(1)), len(phases))-1]
		_ = json.NewEncoder(w).Encode(api.Status{Ready: true, Health: api.Health{Phase: phase}})
	}))
	defer server.Close()
	nodeClient, err := client.New(client.Options{Servers: []string{server.URL}})
	require.NoError(t, err)
	require.NoError(t, waitUntilServing(t.Context(), node{server.URL, nodeClient}))
	require.GreaterOrEqual(t, int(requestCount.Load()), len(phases))
}

func TestPhasesAddUpToTheLatency(t *testing.T) {
	leader, follower := stampIndex{}, stampIndex{}
	require.NoError(t, leader.addLines([]byte("sent,a,6,850\nsent,a,9,860\nadmitted,a,9,1300\nadmitted,a,9,880\nadmitted,a,12,870\n\n"+
		"committed,a,9,910\nevaluated,a,12,1400\nresult-committed,,1007,1090\npubl")))
	require.NoError(t, follower.addLines([]byte("evaluated,a,12,950\npublished,,0,1010\npublished,,1000,1060\n")))
	leader.sortStamps()
	alert, all := &api.Alert{Cluster: "a", Version: 7, RaisedAt: time.Unix(0, 1000)}, []stampIndex{leader, follower}
	traced := traceAlert(alert, time.Unix(0, 850), time.Unix(0, 1130), all, follower)
	require.Equal(t, [...]time.Duration{10, 20, 30, 40, 50, 60, 0, 70}, traced.durations)
	require.True(t, traced.isComplete)
	require.False(t, traceAlert(alert, time.Unix(0, 850), time.Unix(0, 1130), all, leader).isComplete)
}

func TestBenchmarkTracesThePhases(t *testing.T) {
	o, err := parseOptions([]string{"--preset=tiny", "--seed=1", "--rate=1000", "--duration=1s", "--cell-size=1", "--phases", "--directory", t.TempDir()})
	require.NoError(t, err)
	measured, err := runBenchmark(t.Context(), o)
	require.NoError(t, err)
	require.Less(t, measured.Phases.IncompleteCount, measured.Latency.SampleCount, "a node records no stamp for one of the phases")
	require.Len(t, measured.Phases.Nodes, 1)
}
