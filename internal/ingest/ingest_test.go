package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/evaluator"
)

func buildActions(cluster string, count int, body action.Body) (actions []action.Action) {
	for index := range int64(count) {
		actions = append(actions, action.Action{
			Cluster: cluster, Version: index + 1, PrevVersion: index, Tenant: fmt.Sprint("tenant-", index%50), Body: body,
		})
	}
	return actions
}

func TestBlocksHoldEveryActionOnItsShardWithinTheLimits(t *testing.T) {
	labels := map[string]string{}
	for index := range 200 {
		labels[fmt.Sprint(index)] = fmt.Sprint(index, strings.Repeat("x", 400))
	}
	large := buildActions("eu-2", 100, nil)
	for index := range large {
		namespace := &action.PutNamespace{Name: "n", Labels: action.NewLabels(labels)}
		for labelIndex := range namespace.Labels {
			namespace.Labels[labelIndex].Value += fmt.Sprint(index)
		}
		large[index].Body = namespace
	}
	requests := map[string]*Request{"eu-1": NewRequest(buildActions("eu-1", 9000, &action.Unbind{Pod: "p"})), "eu-2": NewRequest(large)}
	routing := Routing{ShardCount: 8, ShardsPerCluster: 2}

	decodedIDs := map[string]bool{}
	for _, built := range buildBlocks(routing, []*Request{requests["eu-1"], requests["eu-2"]}) {
		actionCount, size := action.MeasureBlock(built.data)
		require.Equal(t, built.actionCount, actionCount)
		require.LessOrEqual(t, actionCount, maxBlockActions)
		require.LessOrEqual(t, size, maxBlockBytes)
		actions, err := action.DecodeBlock(built.data)
		require.NoError(t, err)
		for _, decoded := range actions {
			require.Equal(t, routing.SelectShard(decoded.Cluster, decoded.Tenant), built.shard)
			require.Contains(t, routing.ListShards(decoded.Cluster), built.shard)
			require.True(t, slices.Contains(built.requests, requests[decoded.Cluster]), "the request must wait for the block")
			decodedIDs[decoded.ID()] = true
		}
	}
	require.Len(t, decodedIDs, 9100)
}

func TestSmallRequestsShareABlockAndSnapshotsGoLast(t *testing.T) {
	actions := buildActions("eu-1", 3, &action.Unbind{Pod: "p"})
	actions[0].Body = &action.Snapshot{Parts: 1}
	mixed, snapshotOnly := NewRequest(actions), NewRequest(buildActions("eu-2", 1, &action.Snapshot{Parts: 1}))
	blocks := buildBlocks(Routing{ShardCount: 1, ShardsPerCluster: 1}, []*Request{mixed, snapshotOnly})
	require.Len(t, blocks, 1)
	require.Equal(t, 3, blocks[0].actionCount)
	require.Equal(t, actions[:1], mixed.snapshotParts.actions)
	require.Nil(t, snapshotOnly.snapshotParts)
}

// fakeLog holds each proposal until commitAll.
type fakeLog struct {
	blocks    [][]byte
	callbacks []func(uint64, error)
}

func (l *fakeLog) Propose(_ int, data []byte, done func(uint64, error)) {
	l.blocks, l.callbacks = append(l.blocks, data), append(l.callbacks, done)
}

func (l *fakeLog) commitAll(t *testing.T) (committed []action.Action) {
	proposed := *l
	*l = fakeLog{}
	for index, data := range proposed.blocks {
		actions, err := action.DecodeBlock(data)
		require.NoError(t, err)
		committed = append(committed, actions...)
		proposed.callbacks[index](0, nil)
	}
	return committed
}

func TestEncodedRequestCommitsWithoutItsActionsAndSnapshotsGoLast(t *testing.T) {
	expected := buildActions("eu-1", 100, &action.Unbind{Pod: "p"})
	expected[0].Body = &action.Snapshot{Parts: 1}
	actions, routing, log := slices.Clone(expected), Routing{ShardCount: 4, ShardsPerCluster: 2}, &fakeLog{}
	request, ingester := NewRequest(actions), &Ingester{log: log}
	request.Encode(routing)
	clear(actions)

	var results []error
	ingester.Submit(routing, request, func(err error) { results = append(results, err) })
	require.ElementsMatch(t, expected[1:], log.commitAll(t))
	require.Empty(t, results)
	require.Equal(t, expected[:1], log.commitAll(t))
	require.Equal(t, []error{nil}, results)
	require.Zero(t, ingester.CountPendingActions())
}

func TestDiskReserveAdmitsOnlyRequestsThatFillAGap(t *testing.T) {
	getChain := func(string) evaluator.ChainState { return evaluator.ChainState{End: 2, Highest: 9, Gap: true} }
	actions := buildActions("eu-1", 5, &action.Unbind{Pod: "p"})
	require.NoError(t, CheckDiskReserve(NewRequest(actions[3:]), DiskNormal, getChain))
	require.ErrorIs(t, CheckDiskReserve(NewRequest(actions[3:]), DiskLow, getChain), ErrOverloaded)
	require.ErrorIs(t, CheckDiskReserve(NewRequest(actions[:2]), DiskLow, getChain), ErrOverloaded)
	require.ErrorIs(t, CheckDiskReserve(NewRequest(slices.Concat(actions[:2], actions[3:])), DiskLow, getChain), ErrOverloaded)
	require.NoError(t, CheckDiskReserve(NewRequest(actions), DiskLow, getChain))
	require.NoError(t, CheckDiskReserve(NewRequest(actions[2:]), DiskLow, getChain))
	require.ErrorIs(t, CheckDiskReserve(NewRequest(actions[2:]), DiskCritical, getChain), ErrOverloaded)
}
