package model_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
)

// replica is the clusters and the verdict store of one node.
type replica struct {
	fileSystem      vfs.FS
	usesPebble      bool
	stepActionCount int
	openCount       int
	cell            *clustertest.Cell
	store           *verdict.Store
}

// openState starts from two checkpoint directories, with newly drawn values for the options that may differ between nodes.
func (r *replica) openState(t *rapid.T, shardCount int, blocksCheckpoint, storeCheckpoint string) {
	r.openCount++
	buildStorage := func(name string) kv.Options {
		if r.usesPebble {
			return kv.Options{FS: r.fileSystem, Directory: "/scratch-" + name}
		}
		return kv.Options{FS: r.fileSystem}
	}
	blocks, err := cluster.OpenBlockStore(blocksCheckpoint, buildStorage("blocks"))
	require.NoError(t, err)
	options := cluster.Options{
		Blocks: blocks, Ledger: drawLedgerOptions(t, shardCount), StepActionCount: r.stepActionCount,
		SpillBytes: rapid.SampledFrom([]int{0, 1, 2000}).Draw(t, "spill_bytes"),
	}
	if r.cell == nil {
		r.cell = clustertest.NewCell(options)
	}
	r.cell.Options = options
	r.store, err = verdict.Open(storeCheckpoint, verdict.Options{Storage: buildStorage("verdicts")})
	require.NoError(t, err)
}

func (r *replica) closeState(t *rapid.T) {
	require.NoError(t, r.cell.Options.Blocks.Close())
	require.NoError(t, r.store.Close())
}

func (r *replica) restartFromCheckpoint(t *rapid.T) {
	writeCheckpoint := func(name string, freeze func() (*kv.Checkpoint, error)) string {
		checkpoint, err := freeze()
		require.NoError(t, err)
		directory := fmt.Sprintf("/%s-%d", name, r.openCount)
		require.NoError(t, checkpoint.WriteTo(directory))
		return directory
	}
	files := map[string]*bytes.Buffer{}
	for name, running := range r.cell.Clusters {
		frozen, err := running.Freeze()
		require.NoError(t, err)
		files[name] = new(bytes.Buffer)
		_, err = frozen.WriteTo(files[name])
		require.NoError(t, err)
	}
	blocksCheckpoint := writeCheckpoint("blocks", r.cell.Options.Blocks.Freeze)
	storeCheckpoint := writeCheckpoint("verdicts", r.store.Freeze)
	r.closeState(t)
	r.openState(t, rapid.SampledFrom(shardCounts).Draw(t, "shard_count"), blocksCheckpoint, storeCheckpoint)
	for name, file := range files {
		loaded, err := cluster.Load(file, r.cell.Options)
		require.NoError(t, err)
		r.cell.Clusters[name] = loaded
	}
}

// appendInput evaluates input, commits the results through their encoding, and returns them.
func (r *replica) appendInput(t *rapid.T, input *cluster.Input) []*cluster.Result {
	results, err := r.cell.Append(input)
	require.NoError(t, err)
	for _, result := range results {
		decoded, err := cluster.DecodeResult(result.Encode())
		require.NoError(t, err)
		_, err = r.store.Apply(decoded, input.Time)
		require.NoError(t, err)
	}
	return results
}

func (r *replica) readVerdicts(t *rapid.T, name string) []api.Verdict {
	var lines []byte
	require.NoError(t, r.store.ScanVerdicts(name, 1, math.MaxInt64, func(chunk []byte) error {
		lines = append(lines, chunk...)
		return nil
	}))
	return parseVerdicts(t, lines)
}

func (r *replica) readFeed(t *rapid.T) string {
	var lines []byte
	_, err := r.store.ScanAlerts(api.AlertQuery{}, func(_ uint64, line []byte) error {
		lines = append(lines, line...)
		return nil
	})
	require.NoError(t, err)
	return string(lines)
}

func parseVerdicts(t require.TestingT, lines []byte) []api.Verdict {
	var verdicts []api.Verdict
	for line := range bytes.Lines(lines) {
		var parsed api.Verdict
		require.NoError(t, json.Unmarshal(line, &parsed))
		verdicts = append(verdicts, parsed)
	}
	return verdicts
}
