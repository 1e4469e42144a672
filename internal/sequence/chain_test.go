package sequence

import (
	"encoding/json"
	"fmt"
	"math"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/kv"
	"github.com/to-harbor/plimsoll/internal/sequence/sequencetest"
)

const testCluster = "eu-1"

func newAction(prevVersion, version int64) action.Action {
	return sequencetest.NewSafeAction(testCluster, prevVersion, version)
}

func newOtherAction(prevVersion, version int64) action.Action {
	return sequencetest.NewViolation(testCluster, prevVersion, version)
}

func newPart(prevVersion, version int64, part, parts int) action.Action {
	return sequencetest.NewSnapshotPart(testCluster, prevVersion, version, part, parts)
}

// outcome is an Output with versions instead of actions.
type outcome struct {
	ready, unchecked, unmatched, conflicts, skipped []int64
	lost                                            []api.VersionRange
	stop                                            Stop
}

// testChain numbers its cuts. By default it has no budget limit and needs no barrier.
type testChain struct {
	*Chain
	t    require.TestingT
	step Step
}

func newTestChain(t require.TestingT) *testChain {
	store, err := kv.Open("", kv.Options{}, "", nil)
	require.NoError(t, err)
	return &testChain{New(testCluster, store, State{}), t, Step{Budget: math.MaxInt, SnapshotBarrier: math.MaxUint64}}
}

func (c *testChain) applyCut(arrivals ...action.Action) Output {
	for index := range arrivals {
		c.Add(&arrivals[index])
	}
	c.step.Cut++
	output, err := c.Advance(c.step)
	require.NoError(c.t, err)
	require.NoError(c.t, c.RecordHistory())
	return output
}

func (c *testChain) requireOutcome(expected outcome, arrivals ...action.Action) {
	output := c.applyCut(arrivals...)
	actual := outcome{unchecked: output.Unchecked, unmatched: output.Unmatched, lost: output.LostWindows, stop: output.Stop}
	for _, ready := range output.Ready {
		actual.ready = append(actual.ready, ready.Version)
	}
	for _, fault := range output.Faults {
		if fault.Kind == api.FaultSkippedVersion {
			actual.skipped = append(actual.skipped, fault.Version)
		} else {
			actual.conflicts = append(actual.conflicts, fault.Version)
		}
	}
	require.Equal(c.t, expected, actual)
}

func (c *testChain) declareLost(end int64) {
	c.step.TimedOut = []GapPeriod{{end, c.TimeoutCount()}}
}

func (c *testChain) restoreFromJSON() {
	frozen, err := c.Freeze()
	require.NoError(c.t, err)
	encoded, err := json.Marshal(frozen)
	require.NoError(c.t, err)
	var state State
	require.NoError(c.t, json.Unmarshal(encoded, &state))
	c.Chain = New(testCluster, c.store, state)
}

func TestSnapshotDoesNotOvertakeActionsBeforeItsBarrier(t *testing.T) {
	chain := newTestChain(t)
	chain.step.SnapshotBarrier = 0
	chain.requireOutcome(outcome{ready: []int64{1}, stop: StopGap}, newAction(0, 1), newPart(1, 10, 0, 2))
	chain.step.SnapshotBarrier = 1
	chain.requireOutcome(outcome{stop: StopBarrier}, newPart(1, 10, 1, 2), newAction(10, 11))
	chain.requireOutcome(outcome{ready: []int64{2}, stop: StopBarrier}, newAction(1, 2), newAction(4, 5))
	require.EqualValues(t, 2, chain.applyCut().NeedsBarrier)
	chain.step.SnapshotBarrier = 2
	chain.requireOutcome(outcome{ready: []int64{10, 11}, unchecked: []int64{5}, lost: []api.VersionRange{{From: 3, To: 9}}})
	chain.requireOutcome(outcome{unchecked: []int64{3}}, newAction(2, 3), newAction(2, 3), newAction(4, 5), newPart(1, 10, 1, 2))
	require.False(t, chain.NeedsSnapshot())
}

func TestSnapshotThatSkipsNothingNeedsNoBarrier(t *testing.T) {
	chain := newTestChain(t)
	chain.step.SnapshotBarrier = 0
	chain.requireOutcome(outcome{ready: []int64{1, 2}}, newAction(0, 1), newPart(1, 2, 0, 1))
}

func TestLostGapAdmitsOneSnapshotWithAnyPrevVersion(t *testing.T) {
	chain := newTestChain(t)
	chain.declareLost(0)
	chain.requireOutcome(outcome{ready: []int64{1}, stop: StopGap}, newAction(0, 1), newAction(2, 3), newPart(3, 5, 0, 2))
	require.False(t, chain.IsGapLost(), "the chain advanced after the timeout")
	chain.declareLost(1)
	chain.requireOutcome(outcome{stop: StopGap})
	require.True(t, chain.NeedsSnapshot())
	expected := outcome{ready: []int64{8}, unchecked: []int64{3, 5}, lost: []api.VersionRange{{From: 2, To: 7}}, stop: StopGap}
	chain.requireOutcome(expected, newPart(5, 8, 0, 1), newPart(9, 12, 0, 1))
	require.False(t, chain.NeedsSnapshot())
}

func TestLostGapThatFillsNeedsNoSnapshot(t *testing.T) {
	chain := newTestChain(t)
	chain.declareLost(0)
	chain.requireOutcome(outcome{stop: StopGap}, newAction(1, 2), sequencetest.NewHeartbeat(testCluster, 3))
	chain.requireOutcome(outcome{ready: []int64{1, 2}, stop: StopGap}, newAction(0, 1))
	require.True(t, chain.NeedsSnapshot())
	chain.requireOutcome(outcome{ready: []int64{3}}, newAction(2, 3))
	require.False(t, chain.NeedsSnapshot())
}

func TestActionsBehindLostGapOfGoneSourceAreUncheckedOnce(t *testing.T) {
	chain := newTestChain(t)
	chain.step.IsSourceGone = true
	chain.requireOutcome(outcome{ready: []int64{1}, stop: StopGap}, newAction(0, 1), newAction(2, 3))
	chain.declareLost(1)
	chain.requireOutcome(outcome{unchecked: []int64{3}, lost: []api.VersionRange{{From: 2, To: 3}}})
	chain.requireOutcome(outcome{unchecked: []int64{2, 4}, lost: []api.VersionRange{{From: 4, To: 4}}}, newAction(1, 2), newAction(2, 3), newAction(3, 4))
}

func TestActionsAreUncheckedAfterWaitingWholeTimeoutForSnapshot(t *testing.T) {
	chain := newTestChain(t)
	chain.declareLost(0)
	chain.requireOutcome(outcome{stop: StopGap}, newAction(1, 2))
	chain.requireOutcome(outcome{stop: StopGap}, newAction(2, 3), newPart(3, 5, 0, 2), newAction(5, 6))
	chain.declareLost(0)
	chain.requireOutcome(outcome{unchecked: []int64{2}, lost: []api.VersionRange{{From: 1, To: 2}}, stop: StopGap})
	require.True(t, chain.NeedsSnapshot())
	chain.requireOutcome(outcome{ready: []int64{5, 6}, unchecked: []int64{3}, lost: []api.VersionRange{{From: 3, To: 4}}}, newPart(3, 5, 1, 2))
}

func TestArrivalInUnfinishedSkipIsLate(t *testing.T) {
	chain := newTestChain(t)
	chain.step.Budget = 1
	require.False(t, chain.applyCut(newAction(1, 2), newPart(0, 9, 0, 1)).HasLateArrival)
	require.True(t, chain.applyCut(newAction(0, 5)).HasLateArrival)
}

func TestSourceFaultsAskForSnapshot(t *testing.T) {
	chain := newTestChain(t)
	retried := newAction(0, 2)
	retried.Time, retried.Actor = 1, "other"
	chain.requireOutcome(outcome{ready: []int64{2}}, newAction(0, 2), retried)
	require.False(t, chain.NeedsSnapshot())
	expected := outcome{ready: []int64{3}, unchecked: []int64{1}, skipped: []int64{1}, conflicts: []int64{2, 3}}
	chain.requireOutcome(expected, newAction(0, 1), newOtherAction(0, 2), newAction(2, 3), newOtherAction(2, 3))
	require.True(t, chain.NeedsSnapshot())
	chain.requireOutcome(outcome{ready: []int64{4}}, newPart(3, 4, 0, 2), newPart(3, 4, 1, 2))
	require.False(t, chain.NeedsSnapshot())
	changed := newPart(3, 4, 1, 2)
	changed.Body.(*action.Snapshot).Objects = []action.Body{&action.PutNode{Name: "node"}}
	chain.requireOutcome(outcome{conflicts: []int64{4}}, changed)
}

func TestExpiredHistoryLeavesDuplicatesUnmatchedAndFreesStorage(t *testing.T) {
	chain := newTestChain(t)
	arrivals := append(newActions(0, 3000), newPart(3000, 3001, 0, 1))
	require.Len(t, chain.applyCut(arrivals...).Ready, 3001)
	for range 2 {
		require.NoError(t, chain.RotateHistory(2))
		chain.requireOutcome(outcome{conflicts: []int64{7}}, newOtherAction(6, 7), newAction(7, 8))
	}
	require.NoError(t, chain.RotateHistory(2))
	chain.requireOutcome(outcome{unmatched: []int64{7, 8}}, newOtherAction(6, 7), newAction(7, 8), newAction(7, 8))
	remaining, err := chain.store.GetFirst(kv.Key{0}, kv.Key{0xff})
	require.NoError(t, err)
	require.Nil(t, remaining)
}

func TestHighestVersionDoesNotOverflow(t *testing.T) {
	chain := newTestChain(t)
	lost := []api.VersionRange{{From: 1, To: math.MaxInt64 - 1}}
	chain.requireOutcome(outcome{ready: []int64{math.MaxInt64}, lost: lost}, newPart(0, math.MaxInt64, 0, 1))
	require.NoError(t, chain.RotateHistory(0))
	chain.requireOutcome(outcome{unmatched: []int64{math.MaxInt64}}, newAction(0, math.MaxInt64))
}

// newActions returns a chain of count actions after prevVersion.
func newActions(prevVersion int64, count int) []action.Action {
	actions := make([]action.Action, count)
	for index := range actions {
		actions[index] = newAction(prevVersion+int64(index), prevVersion+int64(index)+1)
	}
	return actions
}

func TestActionsBehindGapReleaseTheirBatchAndDrainWithinBudget(t *testing.T) {
	const batchCount, batchSize = 50, 1000
	chain := newTestChain(t)
	chain.mergeBytes, chain.step.Budget = 2000, 20_000
	var batches []weak.Pointer[action.Action]
	for index := range int64(batchCount) {
		batch := newActions(1+index*batchSize, batchSize)
		batches = append(batches, weak.Make(&batch[0]))
		chain.requireOutcome(outcome{stop: StopGap}, batch...)
		require.NoError(t, chain.SpillAged())
	}
	runtime.GC()
	for index, batch := range batches[:batchCount-2] {
		require.Nil(t, batch.Value(), "batch %d is still allocated", index)
	}
	require.Len(t, chain.applyCut(newAction(0, 1)).Ready, 20_000)
	require.Equal(t, StopBudget, chain.applyCut().Stop)
	require.Equal(t, StopDrained, chain.applyCut().Stop)
	require.EqualValues(t, 1+batchCount*batchSize, chain.End())
}

// Draining decodes a whole block, and action.DecodeBlock refuses one that decompresses to more than 1 GiB.
func TestSpilledBlockIsBoundedBeforeCompression(t *testing.T) {
	c := newTestChain(t)
	var waiting []action.Action
	for version := int64(2); version < 10; version++ {
		node := &action.PutNode{Name: "node"}
		for index := range 1000 {
			node.Labels = append(node.Labels, action.Label{Key: fmt.Sprintf("%d-%0500d", version, index)})
		}
		waiting = append(waiting, action.Action{Cluster: testCluster, Version: version, PrevVersion: version - 1, Body: node})
	}
	c.applyCut(waiting...)
	require.NoError(t, c.Spill())
	prefix := c.state.Waiting.prefix
	require.NoError(t, c.store.Scan(prefix, prefix.PrefixEnd(), func(spilled kv.Entry) error {
		_, size := action.MeasureBlock(spilled.Value)
		require.LessOrEqual(t, size, maxBlockBytes)
		return nil
	}))
	require.Len(t, c.applyCut(newAction(0, 1)).Ready, 1+len(waiting))
}
