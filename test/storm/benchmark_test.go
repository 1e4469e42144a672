// Package storm_test measures what each alert of a storm costs between a cluster's input and a reader of the feed.
package storm_test

import (
	"context"
	"fmt"
	"math"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alertcodec"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// stageTimer sums the time of each stage, and labels it in a CPU profile.
type stageTimer map[string]time.Duration

func (t stageTimer) measure(stage string, run func()) {
	start := time.Now()
	pprof.Do(context.Background(), pprof.Labels("stage", stage), func(context.Context) { run() })
	t[stage] += time.Since(start)
}

// storm selects clusters of a preset. Each sends roundCount batches of batchActionCount actions, its share of about 10 ms.
type storm struct {
	name                                                     string
	preset                                                   simulator.Preset
	firstCluster, clusterCount, roundCount, batchActionCount int
	// fleetActionCount, if it is set, is the actions of a round in the whole fleet, of which each cluster sends its share instead.
	fleetActionCount int
}

var storms = []storm{
	{"alert-storm", simulator.PresetAlertStorm, 0, 4, 1000, 50, 0},
	{"bad-release-largest", simulator.PresetBadRelease, 0, 1, 600, 250, 0},
	{"bad-release-small", simulator.PresetBadRelease, 20, 80, 1000, 3, 0},
}

// record returns the result of each step after the initial state.
func (s storm) record(tb testing.TB, timer stageTimer) (results []cluster.Result) {
	config, err := simulator.NewConfig(s.preset)
	require.NoError(tb, err)
	fleet, err := simulator.NewFleet(config)
	require.NoError(tb, err)
	cell, now := clustertest.NewCell(cluster.Options{}), time.Now()
	generateInput := func(source *simulator.Cluster, isComplete func(count int) bool) *cluster.Input {
		var actions []action.Action
		for !isComplete(len(actions)) {
			actions = append(actions, source.Next(now.UnixNano()).Action)
		}
		return clustertest.NewInput(now, actions...)
	}
	sources := fleet.Clusters[s.firstCluster:][:s.clusterCount]
	for _, source := range sources {
		_, err := cell.Append(generateInput(source, func(int) bool { return source.IsPopulated() }))
		require.NoError(tb, err)
	}
	for round := range s.roundCount {
		for _, source := range sources {
			share := source.Weight * float64(s.fleetActionCount)
			actionCount := s.batchActionCount + int(share*float64(round+1)) - int(share*float64(round))
			if actionCount == 0 {
				continue
			}
			input, err := generateInput(source, func(count int) bool { return count == actionCount }).Decode()
			require.NoError(tb, err)
			machine := cell.Clusters[source.Name]
			timer.measure("evaluate", func() {
				machine.AddInput(uint64(len(cell.Log)+1+round), input)
				results, err = machine.AppendSteps(results, math.MaxInt)
			})
			require.NoError(tb, err)
		}
	}
	return results
}

// BenchmarkStorm reports the time of each stage for one alert. That of "evaluate" includes the safe actions.
func BenchmarkStorm(b *testing.B) {
	for _, selected := range storms {
		b.Run(selected.name, func(b *testing.B) {
			timer := stageTimer{}
			var resultBytes, feedBytes, alertCount int
			for b.Loop() {
				store, err := verdict.Open("", verdict.Options{Storage: kv.Options{FS: vfs.Default, Directory: b.TempDir()}})
				require.NoError(b, err)
				resultBytes += publishResults(b, selected.record(b, timer), store, timer)
				var reader alertcodec.LineReader
				timer.measure("read", func() {
					_, err = store.ScanAlerts(api.AlertQuery{}, func(_ uint64, line []byte) error {
						if feedBytes, alertCount = feedBytes+len(line), alertCount+1; !reader.DecodeLine(line, new(api.Alert)) {
							return fmt.Errorf("the line is not canonical: %s", line)
						}
						return nil
					})
				})
				require.NoError(b, err)
				require.NoError(b, store.Close())
			}
			for stage, duration := range timer {
				b.ReportMetric(duration.Seconds()*1e6/float64(alertCount), stage+"-µs/alert")
			}
			b.ReportMetric(float64(resultBytes)/float64(alertCount), "result-B/alert")
			b.ReportMetric(float64(feedBytes)/float64(alertCount), "feed-B/alert")
			b.ReportMetric(float64(alertCount/b.N), "alerts")
		})
	}
}

// publishResults returns the size of the encoded results, which it releases.
func publishResults(b *testing.B, results []cluster.Result, store *verdict.Store, timer stageTimer) (byteCount int) {
	tracker, now := incident.NewTracker(), time.Now()
	for index := range results {
		var data []byte
		var result *cluster.Result
		var err error
		timer.measure("encode", func() { data = results[index].Encode() })
		results[index], byteCount = cluster.Result{}, byteCount+len(data)
		timer.measure("decode", func() { result, err = cluster.DecodeResult(data) })
		require.NoError(b, err)
		timer.measure("store", func() { err = store.Append(result, now) })
		require.NoError(b, err)
		timer.measure("incidents", func() { tracker.ApplyResult(result, now) })
	}
	return byteCount
}
