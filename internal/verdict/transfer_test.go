package verdict

import (
	"bytes"
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/sequence/sequencetest"
	"github.com/to-harbor/plimsoll/test/model"
)

// testCell passes the encoded results of an evaluator to a store.
type testCell struct {
	*testStore
	evaluator *evaluator.Evaluator
}

func newTestCell(t require.TestingT) testCell {
	e, err := evaluator.Open("", evaluator.Options{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return testCell{newTestStore(t, Options{}), e}
}

func (c testCell) applyCut(batch []action.Action, commands ...evaluator.Command) {
	cut := evaluator.Cut{Number: c.evaluator.CutNumber() + 1, Batches: [][]action.Action{batch}}
	cut.SnapshotBarrier = cut.Number
	for _, command := range commands {
		cut.Commands = append(cut.Commands, command.Encode())
	}
	result, err := c.evaluator.Apply(cut)
	require.NoError(c.t, err)
	encoded, err := result.AppendBinary(nil)
	require.NoError(c.t, err)
	result, err = evaluator.DecodeResult(encoded)
	require.NoError(c.t, err)
	_, err = c.Apply(result, c.now)
	require.NoError(c.t, err)
}

// sealCluster seals cluster "a", and returns the commands that import it.
func (c testCell) sealCluster(generation uint64) (commands []evaluator.Command) {
	c.applyCut(nil, evaluator.Command{Kind: evaluator.CommandSeal, Name: "a", Generation: generation})
	transfer, err := c.evaluator.PrepareTransfer("a")
	require.NoError(c.t, err)
	var data bytes.Buffer
	require.NoError(c.t, c.WriteTransfer(transfer, &data))
	next := evaluator.Command{Kind: evaluator.CommandImportChunk, Name: "a", Generation: generation, TransferID: 7}
	for next.Data = range slices.Chunk(data.Bytes(), 200) {
		commands = append(commands, next)
		next.Index++
	}
	next.Kind, next.Data = evaluator.CommandFinishImport, nil
	return append(commands, next)
}

func TestVerdictsAndWindowsMatchModelAcrossCheckpointsAndMoves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		owner, other, expected := newTestCell(t), newTestCell(t), model.NewChain(model.PricingFrozen)
		batches := sequencetest.DrawBatches(t, sequencetest.DrawArrivals(t, "a"))
		for batchIndex, batch := range batches {
			for index := range batch {
				expected.Receive(&batch[index])
			}
			expected.ReleaseSnapshots()
			expected.Evaluate()
			owner.applyCut(batch)
			switch generation := uint64(batchIndex + 1); rapid.IntRange(-len(batches), 2).Draw(t, "event") {
			case 1:
				owner.restoreFromCheckpoint()
			case 2:
				other.applyCut(nil, owner.sealCluster(generation)...)
				owner.applyCut(nil, evaluator.Command{Kind: evaluator.CommandDrop, Name: "a", Generation: generation})
				owner, other = other, owner
			}
		}
		require.Equal(t, expected.Verdicts(), owner.listVerdicts("a", 0, math.MaxInt64))
		split := rapid.Int64Range(0, expected.End()).Draw(t, "split")
		require.Equal(t, expected.Verdicts(), append(owner.listVerdicts("a", 1, split), owner.listVerdicts("a", split+1, expected.End())...))
		for from := int64(1); from <= expected.End()+1; from++ {
			for _, to := range []int64{from, from + 1, from + 5} {
				owner.requireWindow(expected.JudgeWindow(from, to), "a", from, to)
			}
		}
		violations := slices.DeleteFunc(expected.Verdicts(), func(verdict api.Verdict) bool { return verdict.Verdict != api.OutcomeViolation })
		require.Len(t, violations, int(owner.state.Feed.LastSeq+other.state.Feed.LastSeq))
	})
}

func TestMoveIgnoresDamagedAndStaleTransfers(t *testing.T) {
	source, target := newTestCell(t), newTestCell(t)
	batch := []action.Action{sequencetest.NewViolation("a", 0, 1), sequencetest.NewSafeAction("ab", 0, 1)}
	for version := range int64(3000) {
		batch = append(batch, sequencetest.NewSafeAction("a@2", version, version+1))
	}
	source.applyCut(batch)
	target.applyCut([]action.Action{sequencetest.NewViolation("b", 0, 1)})
	commands := source.sealCluster(1)
	source.applyCut([]action.Action{sequencetest.NewSafeAction("a@2", 3000, 3001), sequencetest.NewSafeAction("a@3", 0, 1)})
	require.Len(t, source.Clusters(), 3)
	require.Equal(t, evaluator.ChainState{End: 3000, Highest: 3000, Retired: true}, source.Clusters()[1].ChainState)

	swapped := slices.Clone(commands)
	swapped[0].Index, swapped[1].Index = 1, 0
	for _, damaged := range [][]evaluator.Command{commands[1:], swapped} {
		target.applyCut(nil, damaged...)
		require.Zero(t, target.evaluator.MoveState("a"))
	}
	target.applyCut(append(batch[2:], sequencetest.NewSafeAction("a@2", 3000, 3001)), commands...)
	target.applyCut(nil, commands...)
	require.Len(t, target.Clusters(), 3)
	require.Equal(t, evaluator.ChainState{End: 3001, Highest: 3001}, target.Clusters()[1].ChainState)
	require.Len(t, target.listVerdicts("a@2", 1, 4000), 3001)
	target.requireWindow(api.WindowViolations, "a", 1, 1)
	_, err := target.FindAlert("a", 1)
	require.ErrorIs(t, err, ErrNotFound)
	_, err = source.FindAlert("a", 1)
	require.NoError(t, err)
}
