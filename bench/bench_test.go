package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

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

func TestBenchmarkVerifiesALocalCell(t *testing.T) {
	o, err := parseOptions([]string{
		"--preset=tiny", "--seed=1", "--rate=1000", "--duration=2s", "--jitter=50ms", "--duplicate-rate=0.1",
		"--loss-rate=0.002", "--secure", "--directory", t.TempDir(),
	})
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
	require.ErrorContains(t, err, "expected snapshot, storm or gap")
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
