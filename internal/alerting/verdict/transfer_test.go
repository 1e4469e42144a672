package verdict

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/chain/chaintest"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/test/model"
)

// applyActions evaluates batch in cell, and stores the results.
func (s *testStore) applyActions(cell *clustertest.Cell, batch []action.Action) {
	results, err := cell.Append(clustertest.NewInput(s.now, batch...))
	require.NoError(s.t, err)
	for _, result := range results {
		_, err = s.Apply(result, s.now)
		require.NoError(s.t, err)
	}
}

func (s *testStore) exportCluster(name string) []byte {
	var data bytes.Buffer
	require.NoError(s.t, s.ExportCluster(name, "source", nil, &data))
	return data.Bytes()
}

// importCluster applies each part twice, as the control log may.
func (s *testStore) importCluster(name string, generation uint64, transfer []byte) error {
	return SplitTransfer(name, generation, feature.Release030, bytes.NewReader(transfer), 1, func(payload []byte) error {
		return errors.Join(s.ApplyTransferPart(payload), s.ApplyTransferPart(payload))
	})
}

func TestVerdictsAndWindowsMatchModelAcrossCheckpointsAndMoves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		owner, other, expected := newTestStore(t, Options{}), newTestStore(t, Options{}), model.NewChain(model.PricingFrozen)
		cell := clustertest.NewCell(cluster.Options{})
		batches := chaintest.DrawBatches(t, chaintest.DrawArrivals(t, "a"))
		var generation uint64
		for _, batch := range batches {
			for index := range batch {
				expected.Receive(&batch[index])
			}
			expected.ReleaseSnapshots()
			expected.Evaluate()
			owner.applyActions(cell, batch)
			switch rapid.IntRange(-len(batches), 2).Draw(t, "event") {
			case 1:
				owner.restoreFromCheckpoint()
			case 2:
				generation++
				require.NoError(t, other.importCluster("a", generation, owner.exportCluster("a")))
				owner, other = other, owner
			}
		}
		require.Equal(t, expected.Verdicts(), owner.listVerdicts("a", 0, math.MaxInt64))
		split := rapid.Int64Range(0, expected.End()).Draw(t, "split")
		require.Equal(t, expected.Verdicts(), append(owner.listVerdicts("a", 1, split), owner.listVerdicts("a", split+1, expected.End())...))
		for from := int64(1); from <= expected.End()+1; from++ {
			for _, to := range []int64{from, from + 1, from + 5} {
				owner.requireWindow(expected.EvaluateWindow(from, to), "a", from, to)
			}
		}
		violations := slices.DeleteFunc(expected.Verdicts(), func(verdict api.Verdict) bool { return verdict.Verdict != api.OutcomeViolation })
		require.Len(t, violations, int(owner.state.Feed.LastSeq+other.state.Feed.LastSeq))
	})
}

func TestImportHasEveryEpochButNoAlert(t *testing.T) {
	source, target := newTestStore(t, Options{}), newTestStore(t, Options{})
	source.appendActions("a", 1, 1)
	source.appendActions("a@2", 3000, 0)
	source.appendActions("ab", 1, 0)
	target.appendActions("b", 1, 1)
	transfer := source.exportCluster("a")
	for range 2 {
		require.NoError(t, target.importCluster("a", 1, transfer))
	}
	require.Len(t, target.Clusters(), 3)
	require.Equal(t, cluster.ChainState{End: 3000, Highest: 3000}, target.Clusters()[1].ChainState)
	require.Len(t, target.listVerdicts("a@2", 1, 4000), 3000)
	target.requireWindow(api.WindowViolations, "a", 1, 1)
	_, err := target.FindAlert("a", 1)
	require.ErrorIs(t, err, ErrNotFound)
	_, err = source.FindAlert("a", 1)
	require.NoError(t, err)

	require.Error(t, newTestStore(t, Options{}).importCluster("a", 1, transfer[:len(transfer)-1]))
	require.ErrorIs(t, target.importCluster("b", 1, transfer), ErrInvalidTransfer)
	require.Len(t, target.listVerdicts("b", 1, 4000), 1)
}

func TestLateTransferPartChangesNothing(t *testing.T) {
	source, target := newTestStore(t, Options{}), newTestStore(t, Options{})
	source.appendActions("a", 3000, 0)
	transfer := source.exportCluster("a")
	source.appendActions("a", 10, 0)
	require.NoError(t, target.importCluster("a", 2, source.exportCluster("a")))
	target.restoreFromCheckpoint()
	require.NoError(t, errors.Join(target.importCluster("a", 1, transfer), target.importCluster("a", 2, transfer)))
	require.Equal(t, source.Clusters(), target.Clusters())
}

func TestEpochsThatExceedOnePartAppearTogether(t *testing.T) {
	const maxBytes, epochCount = 4 << 10, 40
	source, target := newTestStore(t, Options{}), newTestStore(t, Options{})
	for index := range epochCount {
		source.appendActions(fmt.Sprint("a@", index+2), 100, 0)
	}
	var payloads [][]byte
	require.NoError(t, SplitTransfer("a", 1, feature.Release030, bytes.NewReader(source.exportCluster("a")), maxBytes, func(payload []byte) error {
		require.Less(t, len(payload), 2*maxBytes)
		payloads = append(payloads, payload)
		return nil
	}))
	last := payloads[len(payloads)-1]
	for _, payload := range payloads[:len(payloads)-1] {
		require.ErrorIs(t, target.ApplyTransferPart(last), ErrInvalidTransfer)
		require.NoError(t, target.ApplyTransferPart(payload))
		require.Empty(t, target.Clusters())
	}
	target.restoreFromCheckpoint()
	require.NoError(t, errors.Join(target.ApplyTransferPart(last), target.ApplyTransferPart(payloads[0]), target.ApplyTransferPart(last)))
	require.Equal(t, source.Clusters(), target.Clusters())
	staged, err := target.store.GetFirst(getStagedHeadersPrefix("a"), getStagedHeadersPrefix("a").PrefixEnd())
	require.NoError(t, err)
	require.Nil(t, staged)
}
