// Package storm_test measures what each alert of a storm costs between a cluster's result and a reader of the feed.
package storm_test

import (
	"fmt"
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

const (
	clusterCount, roundCount = 4, 1000
	// batchActionCount is about what the busiest source sends in 10 ms.
	batchActionCount = 50
)

// recordStorm returns the encoded results of the busiest clusters of the preset alert-storm.
func recordStorm(b *testing.B) (encoded [][]byte, alertCount int) {
	config, err := simulator.NewConfig(simulator.PresetAlertStorm)
	require.NoError(b, err)
	fleet, err := simulator.NewFleet(config)
	require.NoError(b, err)
	cell, now := clustertest.NewCell(cluster.Options{}), time.Now()
	appendBatch := func(source *simulator.Cluster, isComplete func(count int) bool) {
		var actions []action.Action
		for !isComplete(len(actions)) {
			actions = append(actions, source.Next(now.UnixNano()).Action)
		}
		results, err := cell.Append(clustertest.NewInput(now, actions...))
		require.NoError(b, err)
		for _, result := range results {
			encoded = append(encoded, result.Encode())
			alertCount += len(result.Outcome.Epochs[0].Alerts)
		}
	}
	for _, source := range fleet.Clusters[:clusterCount] {
		appendBatch(source, func(int) bool { return source.IsPopulated() })
	}
	for range roundCount {
		for _, source := range fleet.Clusters[:clusterCount] {
			appendBatch(source, func(count int) bool { return count == batchActionCount })
		}
	}
	return encoded, alertCount
}

// BenchmarkStorm reports the time of each stage for one alert.
func BenchmarkStorm(b *testing.B) {
	encoded, alertCount := recordStorm(b)
	elapsed := map[string]time.Duration{}
	measure := func(stage string, run func()) {
		start := time.Now()
		run()
		elapsed[stage] += time.Since(start)
	}
	var resultBytes, feedBytes int
	for b.Loop() {
		store, err := verdict.Open("", verdict.Options{Storage: kv.Options{FS: vfs.Default, Directory: b.TempDir()}})
		require.NoError(b, err)
		tracker, now := incident.NewTracker(), time.Now()
		for _, data := range encoded {
			var result *cluster.Result
			measure("decode", func() { result, err = cluster.DecodeResult(data) })
			require.NoError(b, err)
			measure("encode", func() { resultBytes += len(result.Encode()) })
			measure("store", func() { err = store.Append(result, now) })
			require.NoError(b, err)
			measure("incidents", func() { tracker.ApplyResult(result, now) })
		}
		var reader alertcodec.LineReader
		measure("read", func() {
			_, err = store.ScanAlerts(api.AlertQuery{}, func(_ uint64, line []byte) error {
				feedBytes += len(line)
				if !reader.DecodeLine(line, new(api.Alert)) {
					return fmt.Errorf("the line is not canonical: %s", line)
				}
				return nil
			})
		})
		require.NoError(b, err)
		require.NoError(b, store.Close())
	}
	total := float64(alertCount * b.N)
	for stage, duration := range elapsed {
		b.ReportMetric(duration.Seconds()*1e6/total, stage+"-µs/alert")
	}
	b.ReportMetric(float64(resultBytes)/total, "result-B/alert")
	b.ReportMetric(float64(feedBytes)/total, "feed-B/alert")
}
