package ingest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// selectiveCell gives the cluster fullName a full backlog.
type selectiveCell struct {
	*fixture
	fullName string
}

func (c selectiveCell) GetClusterLoad(name string) ClusterLoad {
	if name == c.fullName {
		return ClusterLoad{Load: Load{BacklogBytes: maxBacklogBytes}}
	}
	return ClusterLoad{}
}

func TestOverloadedClusterDoesNotRefuseTheOthersOfItsRequest(t *testing.T) {
	f, body := newFixture(t), &action.Unbind{Pod: "p"}
	f.ingester.cell = selectiveCell{f, "full"}
	requireRefusal := func(expected ...string) {
		require.Len(t, f.results, 1)
		require.ErrorIs(t, f.results[0], ErrOverloaded)
		partial, isPartial := errors.AsType[*PartialError](f.results[0])
		require.True(t, isPartial)
		require.Equal(t, expected, partial.Clusters)
		f.results = nil
	}
	first, second := buildActions("eu-1", 3, body), buildActions("eu-2", 3, body)
	f.submit(slices.Concat(buildActions("full", 3, body), first))
	require.Equal(t, first, f.commitAll(nil))
	require.Empty(t, f.results)

	f.world.RunFor(2 * maxQueueDelay)
	f.submit(slices.Concat(buildActions("full@2", 1, body), second, buildActions("full", 1, body)))
	require.Empty(t, f.results, "the reply says that the other clusters are durable")
	require.Equal(t, second, f.commitAll(nil))
	requireRefusal("full", "full@2")

	f.world.RunFor(queueTimeout)
	f.ingester.Advance()
	require.Empty(t, f.commitAll(nil))
	require.Empty(t, f.proposals)
	requireRefusal("full")
	f.requireEmptyQueues()
}

func TestNodeAdmitsNoMoreThanItsCoresEvaluate(t *testing.T) {
	const clusterCount = 5000
	f := newFixture(t)
	f.totalLoad.RunnableBytes = minRunnableLimit
	var actions []action.Action
	for index := range clusterCount {
		actions = append(actions, buildActions(fmt.Sprint("cluster-", index), 10, &action.Unbind{Pod: "p"})...)
	}
	f.submit(actions)
	require.Empty(t, f.proposals)
	require.True(t, f.ingester.IsSaturated())

	f.totalLoad.RunnableBytes = 0
	f.ingester.Advance()
	f.world.RunFor(roundInterval)
	committed := f.commitAll(nil)
	require.Len(t, committed, 10*maxUncommittedTurns*testRouting.ShardCount)
	require.Len(t, append(committed, f.commitAll(nil)...), len(actions))
	require.Equal(t, []error{nil}, f.results)
	require.False(t, f.ingester.IsSaturated())
	f.requireEmptyQueues()
}

func TestBacklogOfOneClusterDoesNotSaturateTheNode(t *testing.T) {
	f := newFixture(t)
	f.ingester.cell = selectiveCell{f, "full"}
	f.submit(buildActions("full", 60_000, &action.Unbind{Pod: "p"}))
	f.world.RunFor(maxQueueDelay)
	f.ingester.Advance()
	f.world.RunFor(roundInterval)
	require.Greater(t, f.ingester.queuedWeight, int64(minSaturatedBytes))
	require.False(t, f.ingester.IsSaturated())
}

func TestCopyFilterRemovesOnlyRecentIdenticalBatches(t *testing.T) {
	now, filter := time.Unix(1_800_000_000, 0), NewCopyFilter(1)
	buildBatch := func(epoch, pod string) cluster.Batch {
		return cluster.NewBatch(epoch, []*action.Action{{Cluster: epoch, Version: 2, PrevVersion: 1, Body: &action.Unbind{Pod: pod}}})
	}
	filterBatches := func(batches ...cluster.Batch) []cluster.Batch {
		data, removedCount := filter.FilterEntry((&cluster.Input{Time: now, Batches: batches}).Encode())
		input, err := cluster.ParseInput(data)
		require.NoError(t, err)
		require.Len(t, input.Batches, len(batches)-removedCount)
		return input.Batches
	}
	requireKept := func(reason string, batch cluster.Batch) {
		require.Equal(t, []cluster.Batch{batch}, filterBatches(batch), reason)
		require.Empty(t, filterBatches(batch), reason)
	}
	original, other := buildBatch("eu-1", "p"), buildBatch("eu-2", "p")
	requireKept("the original", original)
	require.Equal(t, []cluster.Batch{other}, filterBatches(original, other, original), "the same block in another cluster")
	requireKept("a conflicting copy", buildBatch("eu-1", "q"))
	later := original
	later.HighestVersion++
	requireKept("the same block at another version", later)

	filter.FilterEntry((&cluster.Input{Time: now, GapTimeout: &cluster.GapTimeout{Cluster: "eu-1"}}).Encode())
	requireKept("after an entry of another kind", original)
	now = now.Add(copyWindow)
	requireKept("after the window", original)

	heartbeat := cluster.NewBatch("eu-1", []*action.Action{{Cluster: "eu-1", Version: 2, Body: &action.Heartbeat{}}})
	heartbeat.HeartbeatTime = now.UnixMilli()
	requireKept("a heartbeat", heartbeat)
	heartbeat.HeartbeatTime += maxHeartbeatCopyDelay
	requireKept("the next heartbeat", heartbeat)
	different := cluster.NewBatch("eu-1", []*action.Action{{Cluster: "eu-1", Version: 3, Body: &action.Heartbeat{}}})
	different.HeartbeatTime = heartbeat.HeartbeatTime
	requireKept("a different heartbeat", different)
	requireKept("the first heartbeat after a different one", heartbeat)

	var many []cluster.Batch
	for index := range 10_000 {
		many = append(many, buildBatch("eu-1", fmt.Sprint(index)))
	}
	require.Len(t, filterBatches(many...), len(many))
	require.Less(t, len(filterBatches(many...)), len(many)/4, "the table grows")
}

func TestCopyOfABodyWaitsForItsOriginalOnAnotherNode(t *testing.T) {
	world := simulated.NewWorld(1)
	clock := world.AddMachine("n1").Start().Clock
	first, second := NewBodyTable("n1", clock), NewBodyTable("n2", clock)
	exchange := func() {
		world.RunFor(100 * time.Millisecond)
		second.ReadAnnouncement("n1", first.Announce(), clock.Now())
		first.ReadAnnouncement("n2", second.Announce(), clock.Now())
	}
	key, receipt := NewBodyKey([]byte("body"), "token"), BodyReceipt{xxh3.Hash128([]byte("body")), 7}
	openPair := func() (original, copied *OpenBody) {
		original = first.OpenBody(key)
		exchange()
		copied = second.OpenBody(key)
		exchange()
		require.False(t, original.YieldToOriginal())
		require.True(t, copied.YieldToOriginal())
		require.Len(t, second.copies, 1)
		return original, copied
	}
	requireOutcome := func(copied *OpenBody, expected BodyReceipt) {
		require.Empty(t, second.copies)
		actual, isAcknowledged := copied.WaitForOriginal(t.Context())
		require.Equal(t, expected, actual)
		require.Equal(t, expected != BodyReceipt{}, isAcknowledged)
		copied.Close(nil)
	}

	original, copied := openPair()
	otherSender := second.OpenBody(NewBodyKey([]byte("body"), "other token"))
	require.False(t, otherSender.YieldToOriginal())
	otherSender.Close(nil)
	original.Close(nil)
	exchange()
	requireOutcome(copied, BodyReceipt{})

	firstArrival := original.GetFirstArrival()
	original, copied = openPair()
	require.Equal(t, firstArrival, original.GetFirstArrival(), "a retry keeps its age")
	original.Close(&receipt)
	delayed, sentAt := first.Announce(), clock.Now()
	exchange()
	requireOutcome(copied, receipt)

	world.RunFor(2 * maxAnnouncementAge)
	_, copied = openPair()
	second.ReadAnnouncement("n1", delayed, sentAt)
	requireOutcome(copied, BodyReceipt{})

	copied = second.OpenBody(key)
	exchange()
	require.True(t, copied.YieldToOriginal())
	world.RunFor(2 * announcementLifetime)
	second.Announce()
	requireOutcome(copied, BodyReceipt{}) // The original's node is silent.
}

func TestCopyDoesNotWaitForABodyThatIsStillArriving(t *testing.T) {
	world := simulated.NewWorld(1)
	clock := world.AddMachine("n1").Start().Clock
	first, second := NewBodyTable("n1", clock), NewBodyTable("n2", clock)
	exchange := func() {
		world.RunFor(100 * time.Millisecond)
		second.ReadAnnouncement("n1", first.Announce(), clock.Now())
	}
	key := NewBodyKey([]byte("body"), "token")
	original := first.OpenBody(key)
	exchange()
	for _, table := range []*BodyTable{first, second} {
		require.True(t, table.OpenBody(key).YieldToOriginal())
	}
	original.MarkArriving()
	exchange()
	for _, table := range []*BodyTable{second, first} {
		require.Empty(t, table.copies)
		copied := table.OpenBody(key)
		require.False(t, copied.YieldToOriginal())
		copied.Close(nil)
	}

	original.MarkReceived()
	original.MarkArriving()
	exchange()
	require.True(t, second.OpenBody(key).YieldToOriginal(), "a late MarkArriving has no effect")
}

func TestBodyWaitsForOlderOnesOnlyAtAPeerThatMakesProgress(t *testing.T) {
	world := simulated.NewWorld(1)
	clock := world.AddMachine("n1").Start().Clock
	first, second := NewBodyTable("n1", clock), NewBodyTable("n2", clock)
	exchange := func() {
		world.RunFor(orderingDelay)
		second.ReadAnnouncement("n1", first.Announce(), clock.Now())
	}
	var older []*OpenBody
	for index := range minOvertakenCount + 2 {
		older = append(older, first.OpenBody(NewBodyKey(fmt.Append(nil, index), "")))
		world.RunFor(time.Millisecond)
	}
	younger := second.OpenBody(NewBodyKey(nil, ""))
	exchange()
	require.False(t, younger.IsAheadOfPeers(), "the peer has acknowledged nothing")
	older[0].Close(&BodyReceipt{})
	exchange()
	require.True(t, younger.IsAheadOfPeers())
	require.False(t, second.OpenBody(NewBodyKey(nil, "other")).IsAheadOfPeers(), "a node without a queue")
	older[1].MarkStarted()
	second.ReadAnnouncement("n1", first.Announce(), clock.Now())
	require.False(t, younger.IsAheadOfPeers())
}

func TestFullBacklogAdmitsOnlyTheActionsThatCommittedOnesWaitFor(t *testing.T) {
	f, actions := newFixture(t), buildActions("eu-1", 30, &action.Unbind{Pod: "p"})
	f.chain = cluster.ChainState{End: 5, Highest: 15, Gap: true}
	f.clusterLoad = ClusterLoad{Load: Load{BacklogBytes: initialBacklogBytes}, HighestEpoch: "eu-1", HighestVersion: 20}
	f.submit(actions[20:])
	f.submit(actions[5:10])
	f.world.RunFor(maxGatheringDelay)
	f.ingester.Advance()
	f.world.RunFor(roundInterval)
	require.Equal(t, actions[5:10], f.commitAll(nil))
	require.Empty(t, f.proposals)
}

// The hash of a short name under one seed can equal that of a similar name under an adjacent seed.
func TestCopyFilterKeepsEqualBatchesOfSimilarlyNamedClusters(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for seed := range uint64(16) {
		filter := NewCopyFilter(seed)
		for index := range 10 {
			epoch := fmt.Sprint("a-", index)
			batch := cluster.NewBatch(epoch, []*action.Action{{Cluster: epoch, Version: 2, PrevVersion: 1, Body: &action.Unbind{Pod: "p"}}})
			_, removedCount := filter.FilterEntry((&cluster.Input{Time: now, Batches: []cluster.Batch{batch}}).Encode())
			require.Zero(t, removedCount, "seed %d, cluster %s", seed, epoch)
			filter.FilterEntry((&cluster.Input{Time: now, GapTimeout: &cluster.GapTimeout{Cluster: epoch}}).Encode())
		}
	}
}

// denseCell makes the cluster "dense" dense.
type denseCell struct{ *fixture }

func (denseCell) GetClusterLoad(name string) ClusterLoad {
	return ClusterLoad{IsDense: name == "dense"}
}

func TestInputOfDenseClustersHoldsBackOnlyDenseClusters(t *testing.T) {
	f, body := newFixture(t), &action.Unbind{Pod: "p"}
	f.ingester.cell = denseCell{f}
	f.totalLoad.RunnableBytes, f.totalLoad.DenseRunnableBytes = minRunnableLimit, minRunnableLimit
	dense, healthy := buildActions("dense", 3, body), buildActions("healthy", 3, body)
	f.submit(dense)
	f.submit(healthy)
	require.Equal(t, healthy, f.commitAll(nil))

	f.totalLoad.DenseRunnableBytes--
	f.ingester.Advance()
	f.world.RunFor(maxRoundInterval)
	require.Equal(t, dense, f.commitAll(nil))
	require.Equal(t, []error{nil, nil}, f.results)
	f.requireEmptyQueues()
}
