package storm_test

import (
	"math"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// wholeRelease is 6 s of the bad release at 100,000 actions/s.
var wholeRelease = storm{preset: simulator.PresetBadRelease, clusterCount: 300, roundCount: 600, fleetActionCount: 1000}

func recordEncodedResults(tb testing.TB) (encoded [][]byte) {
	for _, result := range wholeRelease.record(tb, stageTimer{}) {
		encoded = append(encoded, result.Encode())
	}
	return encoded
}

func getProcessCPUTime(tb testing.TB) time.Duration {
	var usage unix.Rusage
	require.NoError(tb, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureDirectory(tb testing.TB, directory string) (byteCount int64) {
	entries, err := os.ReadDir(directory)
	require.NoError(tb, err)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(tb, err)
		byteCount += info.Size()
	}
	return byteCount
}

// BenchmarkPublication reports what an alert costs the whole process, with the stage's background work and garbage
// collection. Each stage includes "decode".
func BenchmarkPublication(b *testing.B) {
	encoded := recordEncodedResults(b)
	measureStage := func(b *testing.B, apply func(*cluster.Result, time.Time), finish func()) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		alertCount, startCPUTime, start := 0, getProcessCPUTime(b), time.Now()
		for _, data := range encoded {
			result, err := cluster.DecodeResult(data)
			require.NoError(b, err)
			for index := range result.Outcome.Epochs {
				alertCount += len(result.Outcome.Epochs[index].Alerts)
			}
			apply(result, start.Add(time.Duration(alertCount)*time.Second/20_000))
		}
		finish()
		b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/float64(alertCount), "CPU-µs/alert")
		runtime.ReadMemStats(&after)
		b.ReportMetric(math.Round(float64(after.TotalAlloc-before.TotalAlloc)/float64(alertCount)), "allocated-B/alert")
		b.ReportMetric(float64(after.Mallocs-before.Mallocs)/float64(alertCount), "allocations/alert")
		b.ReportMetric(float64(alertCount), "alerts")
	}
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			measureStage(b, func(*cluster.Result, time.Time) {}, func() {})
		}
	})
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			measureStage(b, func(result *cluster.Result, _ time.Time) { result.Encode() }, func() {})
		}
	})
	b.Run("store", func(b *testing.B) {
		for b.Loop() {
			directory := b.TempDir()
			store, err := verdict.Open("", verdict.Options{Storage: kv.Options{FS: vfs.Default, Directory: directory}})
			require.NoError(b, err)
			store.ApplyFeatureVersion(feature.Release031)
			measureStage(b, func(result *cluster.Result, at time.Time) { require.NoError(b, store.Append(result, at)) }, func() {
				require.NoError(b, store.WriteBlocks())
				require.NoError(b, store.Close())
				b.ReportMetric(float64(measureDirectory(b, directory)>>20), "disk-MiB")
			})
		}
	})
	b.Run("incidents", func(b *testing.B) {
		for b.Loop() {
			tracker := incident.NewTracker()
			tracker.ApplyFeatureVersion(feature.Release031, time.Now())
			measureStage(b, tracker.ApplyResult, func() {})
		}
	})
}
