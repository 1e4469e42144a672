//go:build unix

package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

const (
	// roundSize is the number of actions in one benchmark iteration.
	roundSize = 600_000
	// The sizes of a 5 ms cut at 30,000, 120,000 and 2,000,000 actions per second.
	referenceCutSize, busyCutSize, peakCutSize = 150, 600, 10_000
)

// fleetBenchmark holds a simulated fleet and the ledgers of its clusters, which one goroutine applies in turn.
type fleetBenchmark struct {
	*testing.B
	fleet   *simulator.Fleet
	ledgers map[string]*Ledger
}

// clusterBatch is one cluster's part of a cut.
type clusterBatch struct {
	ledger        *Ledger
	actions       []*action.Action
	expectedRules map[int64][]api.Rule
	alerts        []api.Alert
}

func newFleetBenchmark(b *testing.B, preset simulator.Preset, options Options, adjust func(*simulator.Config)) *fleetBenchmark {
	configuration, err := simulator.NewConfig(preset)
	require.NoError(b, err)
	if adjust != nil {
		adjust(&configuration)
	}
	f := &fleetBenchmark{B: b, ledgers: map[string]*Ledger{}}
	f.fleet, err = simulator.NewFleet(configuration)
	require.NoError(b, err)
	for _, cluster := range f.fleet.Clusters {
		f.ledgers[cluster.Name] = New(cluster.Name, options)
		var actions []*action.Action
		for !cluster.IsPopulated() {
			actions = append(actions, new(takeCommit(cluster).Action))
		}
		require.Empty(b, f.ledgers[cluster.Name].Apply(actions, time.Time{}).Alerts)
	}
	return f
}

// generateCut returns the next cut. Its actions are decoded from one block, so they lie in memory as they do in a node.
func (f *fleetBenchmark) generateCut(cutSize int) (batches []*clusterBatch) {
	commits, generated := make([]simulator.Commit, cutSize), make([]*action.Action, cutSize)
	for index := range commits {
		commits[index] = f.fleet.Next(0)
		generated[index] = &commits[index].Action
	}
	decoded, err := action.DecodeBlock(action.AppendBlock(nil, generated))
	require.NoError(f, err)
	byCluster := map[string]*clusterBatch{}
	for index, commit := range commits {
		batch := byCluster[commit.Action.Cluster]
		if batch == nil {
			batch = &clusterBatch{ledger: f.ledgers[commit.Action.Cluster], expectedRules: map[int64][]api.Rule{}}
			byCluster[commit.Action.Cluster], batches = batch, append(batches, batch)
		}
		if batch.actions = append(batch.actions, &decoded[index]); commit.Rules != nil {
			batch.expectedRules[commit.Action.Version] = commit.Rules
		}
	}
	return batches
}

func (f *fleetBenchmark) readProcessorTime() time.Duration {
	var usage syscall.Rusage
	require.NoError(f, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// applyBatches is not inlined, so that a profile can be restricted to it.
//
//go:noinline
func applyBatches(batches []*clusterBatch) {
	for _, batch := range batches {
		batch.alerts = batch.ledger.Apply(batch.actions, time.Time{}).Alerts
	}
}

// measureChurn times the ledgers over new actions, checks every verdict, and discards the ledgers to measure their size.
func (f *fleetBenchmark) measureChurn(cutSize int) {
	var processorTime time.Duration
	alertCount := 0
	for f.Loop() {
		f.StopTimer()
		var batches []*clusterBatch
		for range roundSize / cutSize {
			batches = append(batches, f.generateCut(cutSize)...)
		}
		runtime.GC()
		f.StartTimer()
		processorTime -= f.readProcessorTime()
		applyBatches(batches)
		processorTime += f.readProcessorTime()
		f.StopTimer()
		for _, batch := range batches {
			require.Equal(f, batch.expectedRules, collectRules(batch.alerts))
			alertCount += len(batch.alerts)
		}
		clear(batches)
		f.StartTimer()
	}
	actionCount := float64(f.N * roundSize)
	f.ReportMetric(0, "ns/op")
	f.ReportMetric(float64(f.Elapsed())/actionCount, "ns/action")
	f.ReportMetric(float64(processorTime)/actionCount, "cpu-ns/action")
	f.ReportMetric(100*float64(alertCount)/actionCount, "%violations")
	f.measureMemory()
}

func (f *fleetBenchmark) measureMemory() {
	objectCount, countedBytes, allocatedBytes := 0, int64(0), int64(0)
	for _, measured := range f.ledgers {
		objectCount += measured.pipeline.router.CountObjects()
		countedBytes += measured.CountBytes()
		allocatedBytes += measured.context.Heap.CountBytes()
	}
	before := measureLiveHeap()
	for _, measured := range f.ledgers {
		measured.Close()
	}
	goHeapBytes := before - measureLiveHeap()
	f.ReportMetric(float64(objectCount), "objects")
	f.ReportMetric((goHeapBytes+float64(allocatedBytes))/float64(objectCount), "B/object")
	f.ReportMetric(goHeapBytes/float64(objectCount), "go-heap-B/object")
	f.ReportMetric(float64(countedBytes)/float64(objectCount), "counted-B/object")
}

func measureLiveHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func BenchmarkReferenceFleet(b *testing.B) {
	for _, cutSize := range []int{referenceCutSize, busyCutSize, peakCutSize} {
		b.Run(fmt.Sprintf("cut=%d", cutSize), func(b *testing.B) {
			newFleetBenchmark(b, simulator.PresetReference, Options{}, nil).measureChurn(cutSize)
		})
	}
}

// BenchmarkOwnRules is BenchmarkReferenceFleet with twenty own rules.
func BenchmarkOwnRules(b *testing.B) {
	settings, err := config.ReadFile("../../../bench/own-rules.yaml")
	require.NoError(b, err)
	for _, cutSize := range []int{referenceCutSize, busyCutSize, peakCutSize} {
		b.Run(fmt.Sprintf("cut=%d", cutSize), func(b *testing.B) {
			f := newFleetBenchmark(b, simulator.PresetReference, Options{}, nil)
			start := time.Now()
			for _, configured := range f.ledgers {
				require.Empty(b, configured.Configure(&settings.Evaluation, 0))
			}
			configureTime := time.Since(start)
			f.measureChurn(cutSize)
			b.ReportMetric(configureTime.Seconds(), "s/configuration")
		})
	}
}

func BenchmarkHotCluster(b *testing.B) {
	for _, shardCount := range []int{1, 4, 16} {
		b.Run(fmt.Sprintf("shards=%d", shardCount), func(b *testing.B) {
			newFleetBenchmark(b, simulator.PresetHotCluster, Options{Shards: shardCount}, nil).measureChurn(peakCutSize)
		})
	}
}

func BenchmarkAlertStorm(b *testing.B) {
	newFleetBenchmark(b, simulator.PresetAlertStorm, Options{}, nil).measureChurn(peakCutSize)
}

// benchmarkScales runs one cluster of a preset with its nodes and tenants multiplied by each scale.
func benchmarkScales(b *testing.B, preset simulator.Preset, scales ...float64) {
	for _, scale := range scales {
		b.Run(fmt.Sprintf("scale=%g", scale), func(b *testing.B) {
			newFleetBenchmark(b, preset, Options{Shards: 1}, func(configuration *simulator.Config) {
				configuration.NodeCount = int(float64(configuration.NodeCount) * scale)
				configuration.TenantCount = int(float64(configuration.TenantCount) * scale)
			}).measureChurn(peakCutSize)
		})
	}
}

func BenchmarkObjectChurn(b *testing.B) { benchmarkScales(b, simulator.PresetHotCluster, 0.1, 1) }

func BenchmarkPolicyChurn(b *testing.B) { benchmarkScales(b, simulator.PresetPolicyChurn, 0.1, 1, 10) }

func BenchmarkCheckpoint(b *testing.B) {
	for _, preset := range []simulator.Preset{simulator.PresetReference, simulator.PresetHotCluster} {
		b.Run(string(preset), func(b *testing.B) { newFleetBenchmark(b, preset, Options{}, nil).measureCheckpoint() })
	}
}

// measureCheckpoint reports the time and the allocations of each step. One second of the reference load is applied
// while the views exist, and one after they are written.
func (f *fleetBenchmark) measureCheckpoint() {
	const cutSize = 200 * referenceCutSize
	totals := map[string]float64{}
	measureStep := func(name string, run func()) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		start := time.Now()
		run()
		totals[name+"-ms"] += time.Since(start).Seconds() * 1000
		runtime.ReadMemStats(&after)
		totals[name+"-MB"] += float64(after.TotalAlloc-before.TotalAlloc) / 1e6
	}
	checkpoint := bytes.NewBuffer(make([]byte, 0, 256<<20))
	for f.Loop() {
		during, after := f.generateCut(cutSize), f.generateCut(cutSize)
		runtime.GC()
		views := map[string]*Frozen{}
		for cluster, live := range f.ledgers {
			measureStep("freeze", func() { views[cluster] = live.Freeze() })
		}
		measureStep("apply-during", func() { applyBatches(during) })
		for cluster, view := range views {
			var writeErr, loadErr error
			measureStep("write", func() { _, writeErr = view.WriteTo(checkpoint) })
			totals["output-MB"] += float64(checkpoint.Len()) / 1e6
			measureStep("load", func() { _, loadErr = Load(checkpoint, cluster, Options{}) })
			require.NoError(f, errors.Join(writeErr, loadErr))
		}
		measureStep("apply-after", func() { applyBatches(after) })
	}
	f.ReportMetric(0, "ns/op")
	for unit, total := range totals {
		f.ReportMetric(total/float64(f.N), unit)
	}
}
