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

func buildRequest(cluster string, count int, body action.Body) *request {
	built := &request{}
	for index := range int64(count) {
		built.actions = append(built.actions, action.Action{
			Cluster: cluster, Version: index + 1, PrevVersion: index, Tenant: fmt.Sprint("tenant-", index%50), Body: body,
		})
	}
	return built
}

func TestBlocksHoldEveryActionOnItsShardWithinTheLimits(t *testing.T) {
	labels := map[string]string{}
	for index := range 200 {
		labels[fmt.Sprint(index)] = fmt.Sprint(index, strings.Repeat("x", 400))
	}
	large := buildRequest("eu-2", 100, nil)
	for index := range large.actions {
		namespace := &action.PutNamespace{Name: "n", Labels: action.NewLabels(labels)}
		for labelIndex := range namespace.Labels {
			namespace.Labels[labelIndex].Value += fmt.Sprint(index)
		}
		large.actions[index].Body = namespace
	}
	requests := map[string]*request{"eu-1": buildRequest("eu-1", 9000, &action.Unbind{Pod: "p"}), "eu-2": large}
	routing := Routing{ShardCount: 8, ShardsPerCluster: 2}

	decodedIDs := map[string]bool{}
	for _, built := range buildBlocks(routing, []*request{requests["eu-1"], large}) {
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
	mixed, snapshotOnly := buildRequest("eu-1", 3, &action.Unbind{Pod: "p"}), buildRequest("eu-2", 1, &action.Snapshot{Parts: 1})
	mixed.actions[0].Body = &action.Snapshot{Parts: 1}
	blocks := buildBlocks(Routing{ShardCount: 1, ShardsPerCluster: 1}, []*request{mixed, snapshotOnly})
	require.Len(t, blocks, 1)
	require.Equal(t, 3, blocks[0].actionCount)
	require.Equal(t, mixed.actions[:1], mixed.heldBack)
	require.Empty(t, snapshotOnly.heldBack)
}

func TestDiskReserveAdmitsOnlyRequestsThatFillAGap(t *testing.T) {
	getChain := func(string) evaluator.ChainState { return evaluator.ChainState{End: 2, Highest: 9, Gap: true} }
	actions := buildRequest("eu-1", 5, &action.Unbind{Pod: "p"}).actions
	require.NoError(t, CheckDiskReserve(actions[3:], DiskNormal, getChain))
	require.ErrorIs(t, CheckDiskReserve(actions[3:], DiskLow, getChain), ErrOverloaded)
	require.ErrorIs(t, CheckDiskReserve(actions[:2], DiskLow, getChain), ErrOverloaded)
	require.NoError(t, CheckDiskReserve(actions[2:], DiskLow, getChain))
	require.ErrorIs(t, CheckDiskReserve(actions[2:], DiskCritical, getChain), ErrOverloaded)
}
