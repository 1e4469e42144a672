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
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/kv"
	"github.com/to-harbor/plimsoll/internal/verdict"
)

// replica is the evaluator and the verdict store of one node.
type replica struct {
	fileSystem vfs.FS
	usesPebble bool
	budget     int
	openCount  int
	evaluator  *evaluator.Evaluator
	store      *verdict.Store
}

// openState starts from two checkpoint directories, with newly drawn values for the options that may differ between nodes.
func (r *replica) openState(t *rapid.T, shardCount int, evaluatorCheckpoint, storeCheckpoint string) {
	r.openCount++
	buildStorage := func(name string) kv.Options {
		if r.usesPebble {
			return kv.Options{FS: r.fileSystem, Directory: "/scratch-" + name}
		}
		return kv.Options{FS: r.fileSystem}
	}
	var err error
	r.evaluator, err = evaluator.Open(evaluatorCheckpoint, evaluator.Options{
		Storage:        buildStorage("evaluator"),
		Ledger:         drawLedgerOptions(t, shardCount),
		SpillThreshold: rapid.IntRange(0, 3).Draw(t, "spill_threshold"),
		Budget:         r.budget,
	})
	require.NoError(t, err)
	r.store, err = verdict.Open(storeCheckpoint, verdict.Options{Storage: buildStorage("verdicts")})
	require.NoError(t, err)
}

func (r *replica) closeState(t *rapid.T) {
	require.NoError(t, r.evaluator.Close())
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
	evaluatorCheckpoint := writeCheckpoint("evaluator", r.evaluator.Freeze)
	storeCheckpoint := writeCheckpoint("verdicts", r.store.Freeze)
	r.closeState(t)
	r.openState(t, rapid.SampledFrom(shardCounts).Draw(t, "shard_count"), evaluatorCheckpoint, storeCheckpoint)
}

// applyCut evaluates cut and commits the result through its binary encoding, which it also returns.
func (r *replica) applyCut(t *rapid.T, cut evaluator.Cut) (*evaluator.Result, []byte) {
	result, err := r.evaluator.Apply(cut)
	require.NoError(t, err)
	encoded, err := result.AppendBinary(nil)
	require.NoError(t, err)
	decoded, err := evaluator.DecodeResult(encoded)
	require.NoError(t, err)
	_, err = r.store.Apply(decoded, cut.Time)
	require.NoError(t, err)
	return result, encoded
}

func (r *replica) readVerdicts(t *rapid.T, cluster string) []api.Verdict {
	var lines []byte
	require.NoError(t, r.store.ScanVerdicts(cluster, 1, math.MaxInt64, func(chunk []byte) error {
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
