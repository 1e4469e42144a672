package cluster_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// recordedLog is the input of a simulated fleet. actionCount counts the actions of entries.
type recordedLog struct {
	initial, entries []*cluster.Input
	actionCount      int
}

func recordLog(b *testing.B, preset simulator.Preset, entrySize int) (log recordedLog) {
	settings, err := simulator.NewConfig(preset)
	require.NoError(b, err)
	settings.Seed = 1
	fleet, err := simulator.NewFleet(settings)
	require.NoError(b, err)
	for _, source := range fleet.Clusters {
		var initial []action.Action
		for len(initial) == 0 || !source.IsPopulated() {
			commit := source.Next(1)
			initial = append(initial, *commit.Action.Clone())
		}
		log.initial = append(log.initial, clustertest.NewInput(startTime, initial...))
	}
	for ; log.actionCount < 300_000; log.actionCount += entrySize {
		actions := make([]action.Action, entrySize)
		for index := range actions {
			commit := fleet.Next(1)
			actions[index] = *commit.Action.Clone()
		}
		log.entries = append(log.entries, clustertest.NewInput(startTime, actions...))
	}
	return log
}

// stageTimer sums the wall time of each stage, and labels its profile samples. A nil one does neither.
type stageTimer map[string]time.Duration

func (s stageTimer) runStage(name string, stage func()) {
	if s == nil {
		stage()
		return
	}
	start := time.Now()
	pprof.Do(context.Background(), pprof.Labels("stage", name), func(context.Context) { stage() })
	s[name] += time.Since(start)
}

// benchmarkNode does what a node does with committed log entries, one stage after another on one goroutine.
type benchmarkNode struct {
	b           *testing.B
	options     cluster.Options
	clusters    map[string]*cluster.Cluster
	verdicts    *verdict.Store
	index       uint64
	resultBytes int
}

func (n *benchmarkNode) processEntry(entry *cluster.Input, timer stageTimer) {
	n.index++
	var touched []*cluster.Cluster
	timer.runStage("decode", func() {
		for index, batch := range entry.Batches {
			if n.clusters[batch.Cluster] == nil {
				n.clusters[batch.Cluster] = cluster.New(batch.Cluster, nil, n.options)
			}
			decoded, err := (&cluster.Input{Time: entry.Time, Batches: entry.Batches[index : index+1]}).Decode()
			n.requireNoError(err)
			n.clusters[batch.Cluster].AddInput(n.index, decoded)
			touched = append(touched, n.clusters[batch.Cluster])
		}
	})
	var results []cluster.Result
	timer.runStage("evaluate", func() {
		for _, target := range touched {
			for target.HasWork() {
				steps, err := target.RunSteps(math.MaxInt)
				n.requireNoError(err)
				results = append(results, steps...)
			}
		}
	})
	timer.runStage("publish", func() {
		for index := range results {
			encoded := results[index].Encode()
			n.resultBytes += len(encoded)
			decoded, err := cluster.DecodeResult(encoded)
			n.requireNoError(err)
			_, err = n.verdicts.Apply(decoded, startTime)
			n.requireNoError(err)
		}
	})
}

// requireNoError is cheaper than require.NoError, which inspects the stack.
func (n *benchmarkNode) requireNoError(err error) {
	if err != nil {
		n.b.Fatal(err)
	}
}

// BenchmarkLog publishes every step by itself, which a node does only for alerts. Entries of 60 actions are 2 ms of
// 30,000 actions/s, and entries of 2,048 are full ones.
func BenchmarkLog(b *testing.B) {
	for _, setting := range []struct {
		preset    simulator.Preset
		entrySize int
	}{{simulator.PresetReference, 60}, {simulator.PresetReference, 2048}, {simulator.PresetHotCluster, 2048}} {
		b.Run(fmt.Sprintf("%s-%d", setting.preset, setting.entrySize), func(b *testing.B) {
			log := recordLog(b, setting.preset, setting.entrySize)
			for b.Loop() {
				measureLog(b, log)
			}
		})
	}
}

func measureLog(b *testing.B, log recordedLog) {
	blocks, err := cluster.OpenBlockStore("", kv.Options{FS: vfs.Default, Directory: b.TempDir()})
	require.NoError(b, err)
	defer blocks.Close()
	verdicts, err := verdict.Open("", verdict.Options{Storage: kv.Options{FS: vfs.Default, Directory: b.TempDir()}})
	require.NoError(b, err)
	defer verdicts.Close()
	n := &benchmarkNode{b: b, options: cluster.Options{Blocks: blocks}, clusters: map[string]*cluster.Cluster{}, verdicts: verdicts}
	for _, entry := range log.initial {
		n.processEntry(entry, nil)
	}
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	timer, actionCount := stageTimer{}, float64(log.actionCount)
	n.resultBytes = 0
	for _, entry := range log.entries {
		n.processEntry(entry, timer)
	}
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/actionCount, "allocated-B/action")
	b.ReportMetric(float64(n.resultBytes)/actionCount, "result-B/action")
	for name, elapsed := range timer {
		b.ReportMetric(float64(elapsed)/actionCount, name+"-ns/action")
	}
	for _, state := range verdicts.Clusters() {
		require.Equal(b, state.Highest, state.End, "cluster %s is not fully evaluated", state.Cluster)
	}
	n.measureFiles()
}

func (n *benchmarkNode) measureFiles() {
	timer := stageTimer{}
	for _, source := range n.clusters {
		var frozen *cluster.Frozen
		var file []byte
		timer.runStage("freeze", func() { frozen = freezeCluster(n.b, source) })
		timer.runStage("write", func() { file = writeFile(n.b, frozen) })
		timer.runStage("load", func() {
			_, err := cluster.Load(bytes.NewReader(file), n.options)
			n.requireNoError(err)
		})
	}
	for name, elapsed := range timer {
		n.b.ReportMetric(elapsed.Seconds()*1000, name+"-ms")
	}
}
