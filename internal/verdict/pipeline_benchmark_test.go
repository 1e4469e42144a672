package verdict

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/ingest"
	"github.com/to-harbor/plimsoll/internal/kv"
	"github.com/to-harbor/plimsoll/internal/simulator"
	"github.com/to-harbor/plimsoll/internal/simulator/load"
)

// recordCuts returns the log blocks of each cut of a simulated fleet, and the number of actions after the first cut,
// which has the initial snapshots.
func recordCuts(b *testing.B, preset simulator.Preset, cutSize int) (cuts [][][]byte, actionCount int) {
	settings, err := simulator.NewConfig(preset)
	require.NoError(b, err)
	settings.Seed = 1
	fleet, err := simulator.NewFleet(settings)
	require.NoError(b, err)
	routing := ingest.Routing{ShardCount: ingest.DefaultShardCount, ShardsPerCluster: ingest.DefaultShardsPerCluster}
	logs := make([][]*action.Action, routing.ShardCount)
	cuts = make([][][]byte, 1)
	require.NoError(b, load.Record(b.Context(), fleet, load.Options{Rate: 30_000, Duration: 40 * time.Second}, func(actions ...action.Action) error {
		for _, next := range actions {
			if next.Body.Kind() == action.KindSnapshot {
				cuts[0] = append(cuts[0], action.AppendBlock(nil, []*action.Action{&next}))
				continue
			}
			log := &logs[routing.SelectShard(next.Cluster, next.ShardKey())-1]
			*log = append(*log, &next)
			if actionCount++; actionCount%cutSize == 0 {
				cuts = append(cuts, nil)
				for shard := range logs {
					cuts[len(cuts)-1], logs[shard] = append(cuts[len(cuts)-1], action.AppendBlock(nil, logs[shard])), nil
				}
			}
		}
		return nil
	}))
	return cuts, actionCount - actionCount%cutSize
}

// stageTimer sums the wall time of each stage, and labels its profile samples.
type stageTimer map[string]time.Duration

func (s stageTimer) runStage(b *testing.B, name string, stage func() error) {
	start := time.Now()
	pprof.Do(b.Context(), pprof.Labels("stage", name), func(context.Context) { require.NoError(b, stage()) })
	s[name] += time.Since(start)
}

func (c testCell) processCuts(blocksByCut [][][]byte, runStage func(name string, stage func() error)) (resultBytes int) {
	cuts := make([]evaluator.Cut, len(blocksByCut))
	var results []*evaluator.Result
	runForEachCut := func(name string, stage func(index int) error) {
		runStage(name, func() (err error) {
			for index := 0; index < len(cuts) && err == nil; index++ {
				err = stage(index)
			}
			return err
		})
	}
	runForEachCut("decode", func(index int) (err error) {
		batches := make([][]action.Action, len(blocksByCut[index]))
		for shard := 0; shard < len(batches) && err == nil; shard++ {
			batches[shard], err = action.DecodeBlock(blocksByCut[index][shard])
		}
		cuts[index] = evaluator.Cut{Number: c.evaluator.CutNumber() + uint64(index) + 1, SnapshotBarrier: math.MaxUint64, Batches: batches}
		return err
	})
	runStage("evaluate", func() error {
		queue := make(chan evaluator.Cut, len(cuts))
		for _, cut := range cuts {
			queue <- cut
		}
		return c.evaluator.ApplyQueued(queue, func(result *evaluator.Result) error {
			results = append(results, result)
			return nil
		})
	})
	runForEachCut("result", func(index int) error {
		encoded, err := results[index].AppendBinary(nil)
		if resultBytes += len(encoded); err == nil {
			results[index], err = evaluator.DecodeResult(encoded)
		}
		return err
	})
	runForEachCut("store", func(index int) error {
		_, err := c.Apply(results[index], c.now)
		return err
	})
	return resultBytes
}

func readProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPipeline runs what a node does with committed log entries, one stage after another. Cuts of 150 actions
// correspond to 30,000 actions/s, and cuts of 20,000 to full load. A node that catches up applies 64 cuts at once.
func BenchmarkPipeline(b *testing.B) {
	for _, setting := range []struct {
		preset               simulator.Preset
		cutSize, cutsPerCall int
	}{
		{simulator.PresetReference, 150, 1}, {simulator.PresetReference, 150, 64},
		{simulator.PresetReference, 20_000, 1}, {simulator.PresetHotCluster, 20_000, 1},
	} {
		b.Run(fmt.Sprintf("%s-%dx%d", setting.preset, setting.cutSize, setting.cutsPerCall), func(b *testing.B) {
			cuts, actionCount := recordCuts(b, setting.preset, setting.cutSize)
			for b.Loop() {
				measurePipeline(b, cuts, setting.cutsPerCall, float64(actionCount))
			}
		})
	}
}

func measurePipeline(b *testing.B, cuts [][][]byte, cutsPerCall int, actionCount float64) {
	state, err := evaluator.Open("", evaluator.Options{Storage: kv.Options{FS: vfs.Default, Directory: b.TempDir()}})
	require.NoError(b, err)
	defer state.Close()
	cell := testCell{newTestStore(b, Options{Storage: kv.Options{FS: vfs.Default, Directory: b.TempDir()}}), state}
	defer cell.Close()
	cell.processCuts(cuts[:1], func(_ string, stage func() error) { require.NoError(b, stage()) })
	runtime.GC()

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	timer, resultBytes, startTime := stageTimer{}, 0, readProcessTime(b)
	for blocks := range slices.Chunk(cuts[1:], cutsPerCall) {
		resultBytes += cell.processCuts(blocks, func(name string, stage func() error) { timer.runStage(b, name, stage) })
	}
	b.ReportMetric(float64(readProcessTime(b)-startTime)/actionCount, "cpu-ns/action")
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/actionCount, "allocated-B/action")
	b.ReportMetric(float64(resultBytes)/actionCount, "result-B/action")
	for name, elapsed := range timer {
		b.ReportMetric(float64(elapsed)/actionCount, name+"-ns/action")
	}
	for _, c := range cell.Clusters() {
		require.Equal(b, c.Highest, c.End, "cluster %s is not fully evaluated", c.Cluster)
	}
	measureCheckpoint(b, state)
}

func measureCheckpoint(b *testing.B, state *evaluator.Evaluator) {
	directory, start := b.TempDir(), time.Now()
	reportStep := func(unit string, err error) {
		require.NoError(b, err)
		b.ReportMetric(time.Since(start).Seconds()*1000, unit)
		start = time.Now()
	}
	checkpoint, err := state.Freeze()
	reportStep("freeze-ms", err)
	reportStep("write-ms", checkpoint.WriteTo(directory))
	restored, err := evaluator.Open(directory, evaluator.Options{Storage: kv.Options{FS: vfs.Default, Directory: b.TempDir()}})
	reportStep("open-ms", err)
	require.NoError(b, restored.Close())
}
