package chain

import (
	"encoding/json"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/chain/chaintest"
)

const testCluster = "eu-1"

func newAction(prevVersion, version int64) action.Action {
	return chaintest.NewSafeAction(testCluster, prevVersion, version)
}

func newOtherAction(prevVersion, version int64) action.Action {
	return chaintest.NewViolation(testCluster, prevVersion, version)
}

func newPart(prevVersion, version int64, part, parts int) action.Action {
	return chaintest.NewSnapshotPart(testCluster, prevVersion, version, part, parts)
}

// outcome is an Output with versions instead of actions.
type outcome struct {
	ready, unchecked, unmatched, conflicts, skipped []int64
	lost                                            []api.VersionRange
	stop                                            Stop
}

// testChain by default has no step limits.
type testChain struct {
	*Chain
	t    require.TestingT
	step Step
	// replacedVersion is that of the last snapshot that replaced an action.
	replacedVersion int64
}

func newTestChain(t require.TestingT) *testChain {
	store, err := kv.Open("", kv.Options{}, "", nil)
	require.NoError(t, err)
	return &testChain{New(testCluster, store, State{}), t, Step{MaxActionCount: math.MaxInt, MaxBytes: math.MaxInt}, 0}
}

// runStep returns an Assembled as one merged action in Output.Ready, and deletes the garbage.
func (c *testChain) runStep(arrivals ...action.Action) Output {
	for index := range arrivals {
		c.Add(NewArrival(&arrivals[index]))
	}
	output, err := c.Advance(c.step)
	require.NoError(c.t, err)
	require.NoError(c.t, c.RecordHistory())
	c.step.TimedOut = nil
	output.Ready = slices.Clone(output.Ready)
	if output.Assembled != nil {
		require.Empty(c.t, output.Ready)
		if output.Assembled.ReplacesAction {
			c.replacedVersion = output.Assembled.Version
		}
		output.Ready, output.Assembled = []*action.Action{c.mergeParts(output.Assembled)}, nil
	}
	require.NoError(c.t, c.store.DeleteSpans(c.TakeGarbage()...))
	return output
}

func (c *testChain) mergeParts(assembled *Assembled) (merged *action.Action) {
	for index := range assembled.PartCount {
		part, err := assembled.ReadPart(index)
		require.NoError(c.t, err)
		if index == 0 {
			merged = part
		}
		switch body := merged.Body.(type) {
		case *action.Snapshot:
			if body.Parts = 1; index > 0 {
				body.Objects = append(body.Objects, part.Body.(*action.Snapshot).Objects...)
			}
		case *action.Transaction:
			if body.Parts = 1; index > 0 {
				body.Changes = append(body.Changes, part.Body.(*action.Transaction).Changes...)
			}
		}
	}
	return merged
}

// runSteps runs all steps that arrivals cause, and concatenates their outputs.
func (c *testChain) runSteps(arrivals ...action.Action) Output {
	total := c.runStep(arrivals...)
	for total.Stop == StopBudget {
		next := c.runStep()
		next.Ready, next.Unchecked = append(total.Ready, next.Ready...), append(total.Unchecked, next.Unchecked...)
		next.Unmatched, next.Faults = append(total.Unmatched, next.Unmatched...), append(total.Faults, next.Faults...)
		next.LostWindows = append(total.LostWindows, next.LostWindows...)
		total = next
	}
	return total
}

func (c *testChain) requireOutcome(expected outcome, arrivals ...action.Action) {
	output := c.runSteps(arrivals...)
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
	c.step.TimedOut = &GapPeriod{end, c.TimeoutCount()}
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

func TestSnapshotDoesNotOvertakeEarlierArrivals(t *testing.T) {
	chain := newTestChain(t)
	chain.requireOutcome(outcome{ready: []int64{1}, stop: StopGap}, newAction(0, 1), newPart(1, 10, 0, 2))
	expected := outcome{ready: []int64{2, 10, 11}, unchecked: []int64{5}, lost: []api.VersionRange{{From: 3, To: 9}}}
	chain.requireOutcome(expected, newPart(1, 10, 1, 2), newAction(10, 11), newAction(1, 2), newAction(4, 5))
	chain.requireOutcome(outcome{unchecked: []int64{3}}, newAction(2, 3), newAction(2, 3), newAction(4, 5), newPart(1, 10, 1, 2))
	require.False(t, chain.NeedsSnapshot())
}

func TestSnapshotHasStepOfItsOwn(t *testing.T) {
	chain := newTestChain(t)
	require.Len(t, chain.runStep(newAction(0, 1), newPart(1, 2, 0, 1), newAction(2, 3)).Ready, 1)
	require.True(t, chain.HasStoredWork())
	require.True(t, chain.runStep().Ready[0].IsSnapshot())
	require.False(t, chain.HasStoredWork())
	chain.requireOutcome(outcome{ready: []int64{3}})
}

func newTransactionPart(prevVersion, version int64, part, parts int) action.Action {
	body := &action.Transaction{Part: part, Parts: parts, Changes: []action.Body{&action.Unbind{Pod: fmt.Sprint("pod-", part)}}}
	return action.Action{Cluster: testCluster, Version: version, PrevVersion: prevVersion, Body: body}
}

func TestTransactionInPartsLinksLikeAnyAction(t *testing.T) {
	chain := newTestChain(t)
	chain.requireOutcome(outcome{stop: StopGap}, newTransactionPart(0, 5, 1, 2), newTransactionPart(5, 6, 0, 1), newTransactionPart(0, 5, 1, 2))
	chain.restoreFromJSON()
	output := chain.runSteps(newTransactionPart(0, 5, 0, 2))
	require.Len(t, output.Ready, 2)
	require.Equal(t, []action.Body{&action.Unbind{Pod: "pod-0"}, &action.Unbind{Pod: "pod-1"}}, output.Ready[0].Body.(*action.Transaction).Changes)
	require.Empty(t, output.LostWindows, "the versions between two linked actions are not lost")
	chain.requireOutcome(outcome{conflicts: []int64{5}}, newPart(0, 5, 0, 2), newTransactionPart(0, 5, 0, 2))

	chain.requireOutcome(outcome{conflicts: []int64{9}, stop: StopGap}, newTransactionPart(8, 9, 0, 2), newTransactionPart(8, 9, 1, 2), newPart(8, 9, 0, 2))
	chain.declareLost(6)
	chain.requireOutcome(outcome{stop: StopGap})
	chain.declareLost(6)
	chain.requireOutcome(outcome{unchecked: []int64{9}, lost: []api.VersionRange{{From: 7, To: 9}}})
}

func TestActionBehindSuccessiveGapsAndSnapshotsGetsVerdictInTwoTimeouts(t *testing.T) {
	chain := newTestChain(t)
	chain.requireOutcome(outcome{stop: StopGap}, newPart(1, 2, 0, 1), newPart(3, 4, 0, 1), newPart(5, 6, 0, 1), newAction(7, 8))
	chain.declareLost(0)
	lost := []api.VersionRange{{From: 1, To: 1}, {From: 3, To: 3}, {From: 5, To: 5}}
	chain.requireOutcome(outcome{ready: []int64{2, 4, 6}, lost: lost, stop: StopGap})
	chain.declareLost(6)
	chain.requireOutcome(outcome{unchecked: []int64{8}, lost: []api.VersionRange{{From: 7, To: 8}}})
}

func TestLateArrivalsBeyondMemoryLimitAreUnmatched(t *testing.T) {
	chain := newTestChain(t)
	chain.runSteps(newPart(0, 1<<20, 0, 1))
	late := newActions(0, maxLateDigestCount+2)
	output := chain.runSteps(late...)
	require.Len(t, output.Unchecked, maxLateDigestCount)
	chain.restoreFromJSON()
	overflow := []int64{maxLateDigestCount + 1, maxLateDigestCount + 2}
	require.Equal(t, overflow, output.Unmatched)
	chain.requireOutcome(outcome{unmatched: overflow}, late...)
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
	chain.requireOutcome(outcome{stop: StopGap}, newAction(1, 2), chaintest.NewHeartbeat(testCluster, 3))
	require.True(t, chain.NeedsSnapshot())
	chain.requireOutcome(outcome{ready: []int64{1, 2}, stop: StopGap}, newAction(0, 1))
	require.False(t, chain.NeedsSnapshot(), "the next gap has not timed out")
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
	chain.step.MaxActionCount = 1
	require.False(t, chain.runStep(newAction(1, 2), newPart(0, 9, 0, 1)).HasLateArrival)
	require.True(t, chain.runStep(newAction(0, 5)).HasLateArrival)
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
	require.Len(t, chain.runSteps(arrivals...).Ready, 3001)
	for range 2 {
		chain.RotateHistory(2, 0)
		chain.requireOutcome(outcome{conflicts: []int64{7}}, newOtherAction(6, 7), newAction(7, 8))
	}
	chain.RotateHistory(2, 0)
	chain.requireOutcome(outcome{unmatched: []int64{7, 8}}, newOtherAction(6, 7), newAction(7, 8), newAction(7, 8))
	remaining, err := chain.store.GetFirst(kv.Key{0}, kv.Key{0xff})
	require.NoError(t, err)
	require.Nil(t, remaining)
}

func TestHighestVersionDoesNotOverflow(t *testing.T) {
	chain := newTestChain(t)
	lost := []api.VersionRange{{From: 1, To: math.MaxInt64 - 1}}
	chain.requireOutcome(outcome{ready: []int64{math.MaxInt64}, lost: lost}, newPart(0, math.MaxInt64, 0, 1))
	chain.RotateHistory(0, 0)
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
	chain.mergeBytes, chain.step.MaxActionCount = 2000, 20_000
	var batches []weak.Pointer[action.Action]
	for index := range int64(batchCount) {
		batch := newActions(1+index*batchSize, batchSize)
		batches = append(batches, weak.Make(&batch[0]))
		chain.requireOutcome(outcome{stop: StopGap}, batch...)
		require.NoError(t, chain.Spill())
	}
	runtime.GC()
	for index, batch := range batches {
		require.Nil(t, batch.Value(), "batch %d is still allocated", index)
	}
	require.Len(t, chain.runStep(newAction(0, 1)).Ready, 20_000)
	require.Equal(t, StopBudget, chain.runStep().Stop)
	require.Equal(t, StopDrained, chain.runStep().Stop)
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
	c.runStep(waiting...)
	require.NoError(t, c.Spill())
	prefix := c.state.Waiting.prefix
	require.NoError(t, c.store.Scan(prefix, prefix.PrefixEnd(), func(spilled kv.Entry) error {
		_, size := action.MeasureBlock(spilled.Value)
		require.LessOrEqual(t, size, maxBlockBytes)
		return nil
	}))
	require.Len(t, c.runStep(newAction(0, 1)).Ready, 1+len(waiting))
}

// Each spill has every 60th version, so the drain needs a block of each at once.
func TestLargeActionsBehindGapDrainInBoundedMemory(t *testing.T) {
	const runCount, runLength, labelCount = 60, 2, 900
	c := newTestChain(t)
	c.step.MaxBytes, c.mergeBytes = 1<<20, 1
	for run := range int64(runCount) {
		for index := range int64(runLength) {
			version, node := 2+run+index*runCount, &action.PutNode{Name: "node"}
			for label := range labelCount {
				node.Labels = append(node.Labels, action.Label{Key: fmt.Sprintf("%0500d-%d", label, version)})
			}
			c.runStep(action.Action{Cluster: testCluster, Version: version, PrevVersion: version - 1, Body: node})
		}
		require.NoError(t, c.Spill())
	}
	require.Positive(t, c.EstimateQueueGrowth())
	for output := c.runStep(newAction(0, 1)); output.Stop == StopBudget; output = c.runStep() {
		require.LessOrEqual(t, len(output.Ready), 4, "a step has about 1 MiB")
		require.LessOrEqual(t, c.state.Waiting.loadedBytes, maxLoadedBytes)
	}
	require.EqualValues(t, 1+runCount*runLength, c.End())
	require.Zero(t, c.EstimateQueueGrowth())
}
