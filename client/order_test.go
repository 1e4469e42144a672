package client

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

func TestSnapshotAndNewEpochWaitForEarlierBatches(t *testing.T) {
	const actionCount = 20_000
	senders := map[string]func(*testing.T, *fakeNode, []action.Action) error{
		"Send": func(t *testing.T, n *fakeNode, actions []action.Action) error {
			return newTestClient(t, Options{}, n).Send(t.Context(), actions)
		},
		"Sender": func(t *testing.T, n *fakeNode, actions []action.Action) error {
			sender := newTestSender(t, SenderOptions{}, n)
			require.NoError(t, sender.Add(t.Context(), actions...))
			return sender.Flush(t.Context())
		},
	}
	for name, send := range senders {
		for _, barrier := range []action.Action{
			{Cluster: "eu-1", Version: 2 * actionCount, Body: &action.Snapshot{Parts: 1}},
			newActions("eu-1@2", 1)[0],
		} {
			t.Run(name+"/"+barrier.Cluster, func(t *testing.T) {
				var isFirstStored, isOvertaken atomic.Bool
				n := startFakeNode(t)
				n.setHandler(func(w http.ResponseWriter, r *http.Request) {
					received := readActions(r)
					if received[0].ID() == "eu-1:1" {
						time.Sleep(300 * time.Millisecond)
						isFirstStored.Store(true)
					}
					if received[len(received)-1].ID() == barrier.ID() && !isFirstStored.Load() {
						isOvertaken.Store(true)
					}
					n.acknowledgeActions(w, received)
				})
				require.NoError(t, send(t, n, append(newActions("eu-1", actionCount), barrier)))
				require.False(t, isOvertaken.Load())
				require.Len(t, listIDs(false, n), actionCount+1)
			})
		}
	}
}

func TestEveryBatchOfAnEpochWaitsForTheFormerEpoch(t *testing.T) {
	order := batchOrder{}
	addBatch := func(cluster string, version int64) *orderTicket {
		ticket := newOrderTicket()
		order.findCluster(cluster).addAction(ticket, &action.Action{Cluster: cluster, Version: version})
		return ticket
	}
	former := addBatch("eu-1", 1)
	for _, version := range []int64{2, 1, 3} {
		predecessors := addBatch("eu-1@2", version).predecessors
		require.Len(t, predecessors, 1)
		require.Contains(t, predecessors, former)
	}
	close(former.acknowledged)
	require.Empty(t, addBatch("eu-1@2", 4).predecessors)
}

func TestPartsOfOneSnapshotShareBatches(t *testing.T) {
	const actionCount, partCount = 10_000, 100
	actions := newActions("eu-1", actionCount)
	for part := range partCount {
		actions = append(actions, action.Action{Cluster: "eu-1", Version: 2 * actionCount, Body: &action.Snapshot{Part: part, Parts: partCount}})
	}
	c := newTestClient(t, Options{}, startFakeNode(t))
	require.Len(t, c.EncodeBatches(actions), len(c.EncodeBatches(actions[:actionCount]))+1)
}

func TestMovingClusterStopsNoOtherClusterOfASender(t *testing.T) {
	n := startFakeNode(t)
	cellMap := api.CellMap{Cells: []api.Cell{{Name: "a", Servers: []string{n.URL}, Default: true}, {Name: "b", Servers: []string{n.URL}}}}
	movingMap := cellMap
	movingMap.Moves = map[string]api.Move{"moving": {From: "a", To: "b", Generation: 1}}
	n.setHandler(func(w http.ResponseWriter, r *http.Request) {
		received := readActions(r)
		switch others := slices.DeleteFunc(slices.Clone(received), func(a action.Action) bool { return a.Cluster == "moving" }); len(others) {
		case len(received):
			n.acknowledgeActions(w, received)
		case 0:
			writeReply(w, http.StatusServiceUnavailable, api.Error{})
		default:
			writeReply(w, http.StatusMisdirectedRequest, api.Error{CellMap: &movingMap})
		}
	})
	sender := newTestSender(t, SenderOptions{MaxBatchBytes: 1024, MaxInFlightBytes: 4096}, n)
	require.NoError(t, sender.client.updateRoutes(&cellMap))
	require.NoError(t, sender.Add(t.Context(), append(newActions("moving", 1), newActions("other", 500)...)...))
	require.Eventually(t, func() bool {
		sender.Heartbeat("other", 500)
		return len(listIDs(false, n)) == 500 && len(listIDs(true, n)) == 1
	}, waitTimeout, pollInterval)

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, sender.Flush(ctx), context.DeadlineExceeded)
}

func TestOnAcknowledgedMayCloseTheSender(t *testing.T) {
	var sender *Sender
	var isClosed atomic.Bool
	sender = newTestClient(t, Options{}, startFakeNode(t)).NewSender(SenderOptions{OnAcknowledged: func([]ActionID) {
		sender.Close()
		isClosed.Store(true)
	}})
	require.NoError(t, sender.Add(t.Context(), newActions("eu-1", 1)...))
	require.Eventually(t, isClosed.Load, waitTimeout, pollInterval)
}

func TestInterleavedNewEpochsShareBatches(t *testing.T) {
	const actionCount = 20_000
	actions := slices.Concat(newActions("eu-1", actionCount), newActions("us-1", actionCount))
	europe, america := newActions("eu-1@2", actionCount), newActions("us-1@2", actionCount)
	c := newTestClient(t, Options{}, startFakeNode(t))
	sequentialBatchCount := len(c.EncodeBatches(slices.Concat(actions, europe, america)))
	for index := range actionCount {
		actions = append(actions, europe[index], america[index])
	}
	require.LessOrEqual(t, len(c.EncodeBatches(actions)), sequentialBatchCount+1)
}
