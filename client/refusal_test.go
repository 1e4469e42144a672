package client

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// refusingCell stores the actions of all clusters but the refused ones, as a cell does at the limit of their ledgers.
type refusingCell struct {
	*fakeNode
	refusedNames sync.Map
	// maxRefusedVersion is the highest version that the cell has refused.
	maxRefusedVersion atomic.Int64
}

func startRefusingCell(t *testing.T, refusedNames ...string) *refusingCell {
	cell := &refusingCell{fakeNode: startFakeNode(t)}
	for _, name := range refusedNames {
		cell.refusedNames.Store(name, true)
	}
	cell.setHandler(func(w http.ResponseWriter, r *http.Request) {
		var reply api.Error
		accepted := slices.DeleteFunc(readActions(r), func(a action.Action) bool {
			name, _ := action.SplitEpoch(a.Cluster)
			_, isRefused := cell.refusedNames.Load(name)
			if isRefused {
				reply.RefusedClusters = append(reply.RefusedClusters, a.Cluster)
				cell.maxRefusedVersion.Store(max(cell.maxRefusedVersion.Load(), a.Version))
			}
			return isRefused
		})
		if len(reply.RefusedClusters) == 0 {
			cell.acknowledgeActions(w, accepted)
			return
		}
		cell.mutex.Lock()
		cell.actions = append(cell.actions, accepted...)
		cell.mutex.Unlock()
		writeReply(w, http.StatusTooManyRequests, reply)
	})
	return cell
}

func (c *refusingCell) waitForActions(t require.TestingT, expected []action.Action) {
	require.Eventually(t, func() bool { return slices.Equal(listIDs(false, c.fakeNode), sortIDs(expected)) }, waitTimeout, pollInterval)
}

func newSnapshot(cluster string, version int64) action.Action {
	return action.Action{Cluster: cluster, Version: version, Body: &action.Snapshot{Parts: 1}}
}

func TestSnapshotBehindRefusedBatchStopsNoOtherCluster(t *testing.T) {
	for _, snapshotCluster := range []string{"refused", "neighbor"} {
		t.Run(snapshotCluster, func(t *testing.T) {
			t.Parallel()
			cell := startRefusingCell(t, "refused")
			sender := newTestSender(t, SenderOptions{}, cell.fakeNode)
			actions := slices.Concat(newActions("refused", 1), newActions("neighbor", 1), []action.Action{newSnapshot(snapshotCluster, 2)}, newActions("healthy", 5))
			require.NoError(t, sender.Add(t.Context(), actions...))
			cell.waitForActions(t, slices.DeleteFunc(slices.Clone(actions), func(a action.Action) bool { return a.Cluster == "refused" }))
			require.Eventually(t, func() bool {
				sender.Heartbeat("healthy", 5)
				return len(listIDs(true, cell.fakeNode)) == 1
			}, waitTimeout, pollInterval)

			cell.refusedNames.Clear()
			require.NoError(t, sender.Flush(t.Context()))
			require.Equal(t, sortIDs(actions), listIDs(false, cell.fakeNode))
			require.Zero(t, sender.BufferedBytes())
		})
	}
}

func TestActionsOfRefusedClusterWaitInTheSender(t *testing.T) {
	cell := startRefusingCell(t, "refused")
	sender := newTestSender(t, SenderOptions{}, cell.fakeNode)
	refused, healthy := newActions("refused", 40), newActions("healthy", 40)
	require.NoError(t, sender.Add(t.Context(), refused[0], healthy[0]))
	waitForRefusal(t, sender)
	for index := 1; index < len(refused); index++ {
		require.NoError(t, sender.Add(t.Context(), refused[index], healthy[index]))
		sender.Heartbeat("refused", refused[index].Version)
		cell.waitForActions(t, healthy[:index+1])
	}
	require.LessOrEqual(t, cell.maxRefusedVersion.Load(), int64(2), "the number of retried batches must not grow")

	cell.refusedNames.Clear()
	require.NoError(t, sender.Flush(t.Context()))
	require.Equal(t, sortIDs(slices.Concat(refused, healthy)), listIDs(false, cell.fakeNode))
}

// A cell near a limit refuses the actions behind a gap, but accepts the one that fills it.
func TestRefusedClusterSendsTheActionThatFillsItsGap(t *testing.T) {
	cell := startRefusingCell(t, "refused")
	refuseClusters := *cell.override.Load()
	cell.setHandler(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		actions, _ := action.ParseBinary(bytes.Clone(body))
		if slices.ContainsFunc(actions, func(a action.Action) bool { return a.ID() == "refused:1" }) {
			cell.refusedNames.Clear()
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		refuseClusters(w, r)
	})
	sender, actions := newTestSender(t, SenderOptions{}, cell.fakeNode), slices.Concat(newActions("refused", 4), newActions("healthy", 1))
	require.NoError(t, sender.Add(t.Context(), actions[1], actions[4]))
	waitForRefusal(t, sender)
	for _, index := range []int{2, 3, 0} {
		require.NoError(t, sender.Add(t.Context(), actions[index]))
	}
	cell.waitForActions(t, actions)
}

func waitForRefusal(t *testing.T, sender *Sender) {
	require.Eventually(t, func() bool {
		sender.mutex.Lock()
		defer sender.mutex.Unlock()
		return sender.order["refused"].isRefused()
	}, waitTimeout, pollInterval)
}

func TestSenderKeepsTheOrderOfEachClusterThroughRefusals(t *testing.T) {
	for seed := range 12 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			cell := startRefusingCell(t, "c0", "c1")
			sender := newTestSender(t, SenderOptions{MaxBatchBytes: 400, MaxInFlightBytes: 2000}, cell.fakeNode)
			var actions []action.Action
			epochs := map[int]int{}
			for index, choice := range rapid.SliceOfN(rapid.IntRange(0, 39), 60, 60).Example(seed) {
				number, kind := choice%4, choice/4
				if kind == 1 {
					epochs[number]++
				}
				a := newActions(fmt.Sprintf("c%d@%d", number, epochs[number]+2), index+1)[index]
				if kind == 0 {
					a = newSnapshot(a.Cluster, a.Version)
				}
				actions = append(actions, a)
			}
			waitForAccepted := func(count int) {
				cell.waitForActions(t, slices.DeleteFunc(slices.Clone(actions[:count]), func(a action.Action) bool {
					_, isRefused := cell.refusedNames.Load(a.Cluster[:2])
					return isRefused
				}))
			}
			require.NoError(t, sender.Add(t.Context(), actions[:30]...))
			waitForAccepted(30)
			require.NoError(t, sender.Add(t.Context(), actions[30:]...))
			cell.refusedNames.Delete("c1")
			waitForAccepted(60)
			cell.refusedNames.Clear()
			require.NoError(t, sender.Flush(t.Context()))
			waitForAccepted(60)

			cell.mutex.Lock()
			defer cell.mutex.Unlock()
			isStored := map[int64]bool{}
			for _, stored := range cell.actions {
				_, isSnapshot := stored.Body.(*action.Snapshot)
				for _, earlier := range actions[:stored.Version-1] {
					if earlier.Cluster[:2] == stored.Cluster[:2] && (isSnapshot || earlier.Cluster != stored.Cluster) {
						require.True(t, isStored[earlier.Version], "%s has overtaken %s", stored.ID(), earlier.ID())
					}
				}
				isStored[stored.Version] = true
			}
		})
	}
}
