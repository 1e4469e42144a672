package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func buildActions(epoch string, count int, body action.Body) (actions []action.Action) {
	for index := range int64(count) {
		actions = append(actions, action.Action{
			Cluster: epoch, Version: index + 1, PrevVersion: index, Tenant: fmt.Sprint("tenant-", index%50), Body: body,
		})
	}
	return actions
}

func TestEntriesHoldEveryActionOnItsShardWithinTheLimits(t *testing.T) {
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
	f := newFixture(t)
	f.submit(slices.Concat(buildActions("eu-1", 9000, &action.Unbind{Pod: "p"}), large, buildActions("eu-1@2", 1, &action.Unbind{Pod: "p"})))
	decodedIDs := map[string]bool{}
	for len(f.proposals) > 0 {
		require.Empty(t, f.results)
		for _, committed := range f.commitAll(nil) {
			decodedIDs[committed.ID()] = true
		}
	}
	require.Len(t, decodedIDs, 9101)
	require.Equal(t, []error{nil}, f.results)
}

// fixture is the log and the cell of an ingester. It holds each proposal until commitAll.
type fixture struct {
	t         *testing.T
	world     *simulated.World
	ingester  *Ingester
	proposals []proposal
	results   []error

	limits         Limits
	totalLoad      Load
	clusterLoad    ClusterLoad
	chain          cluster.ChainState
	featureVersion uint64
}

type proposal struct {
	shard int
	data  []byte
	done  func(uint64, error)
}

var testRouting = Routing{ShardCount: 8}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, world: simulated.NewWorld(1), featureVersion: 2, limits: Limits{ClusterCount: 10, LedgerBytes: 1 << 40, TotalLedgerBytes: 1 << 40}}
	host := f.world.AddMachine("n1").Start()
	f.ingester = NewIngester(Options{Platform: host, Log: f, Routing: testRouting, Cell: f, GetCellTime: host.Clock.Now})
	return f
}

func (f *fixture) IsStateLoaded() bool                         { return true }
func (f *fixture) GetLimits() Limits                           { return f.limits }
func (f *fixture) GetLoad() Load                               { return f.totalLoad }
func (f *fixture) GetClusterLoad(string) ClusterLoad           { return f.clusterLoad }
func (f *fixture) FindChain(string) (cluster.ChainState, bool) { return f.chain, true }
func (f *fixture) CountEpochs() int                            { return 0 }
func (f *fixture) CountClusterEpochs(string) int               { return 0 }
func (f *fixture) GetIdentity(string) string                   { return "" }
func (f *fixture) IsFenced(string) bool                        { return false }
func (f *fixture) GetDeletedEpoch(string) int                  { return 0 }
func (f *fixture) GetFeatureVersion(string) uint64             { return f.featureVersion }

func (f *fixture) Propose(shard int, data []byte, done func(uint64, error)) {
	f.proposals = append(f.proposals, proposal{shard, data, done})
}

func (f *fixture) submit(actions []action.Action) {
	actions = slices.Clone(actions)
	request := NewRequest(actions)
	clear(actions)
	f.ingester.Submit(request, func(err error) { f.results = append(f.results, err) })
	f.world.RunFor(2 * roundInterval)
}

func (f *fixture) commitAll(outcome error) (committed []action.Action) {
	proposals := f.proposals
	f.proposals = nil
	for _, proposed := range proposals {
		input, err := cluster.ParseInput(proposed.data)
		require.NoError(f.t, err)
		for _, batch := range input.Batches {
			name, _ := action.SplitEpoch(batch.Cluster)
			require.Equal(f.t, testRouting.SelectShard(name), proposed.shard)
			actionCount, size := action.MeasureBlock(batch.Block)
			require.LessOrEqual(f.t, actionCount, maxBlockActions)
			require.LessOrEqual(f.t, size, maxBlockBytes)
			actions, err := batch.Decode(new(action.BlockBuffer))
			require.NoError(f.t, err)
			require.Equal(f.t, actions[len(actions)-1].Version, batch.HighestVersion)
			committed = append(committed, actions...)
		}
		proposed.done(0, outcome)
	}
	f.world.RunFor(2 * roundInterval)
	return committed
}

func (f *fixture) requireEmptyQueues() {
	require.Empty(f.t, f.ingester.queues)
	require.Zero(f.t, f.ingester.queuedWeight)
	require.Zero(f.t, f.ingester.pendingGrowthBytes)
}

func TestReservationsOfOtherClustersCountAgainstTheTotalLimit(t *testing.T) {
	const limitBytes = 1 << 30
	for name, test := range map[string]struct {
		totalLoad Load
		expected  error
	}{
		"free memory":      {Load{LedgerBytes: limitBytes / 2}, nil},
		"actions in parts": {Load{LedgerBytes: limitBytes / 2, WaitingBytes: limitBytes / 2}, ErrOverloaded},
	} {
		f := newFixture(t)
		f.limits.TotalLedgerBytes = limitBytes
		f.totalLoad = test.totalLoad
		f.submit(buildActions("eu-1", 1, &action.Bind{Pod: "p", Namespace: "n", Node: "node-1"}))
		f.commitAll(nil)
		require.Len(t, f.results, 1, name)
		require.ErrorIs(t, f.results[0], test.expected, name)
	}
}

func TestRequestsShareAnEntryWhileTheLogIsBusy(t *testing.T) {
	f, actions := newFixture(t), buildActions("eu-1", 10, &action.Unbind{Pod: "p"})
	for index := range actions {
		f.submit(actions[index : index+1])
	}
	require.Equal(t, actions[:maxSmallEntries], f.commitAll(nil))
	require.Len(t, f.proposals, 1)
	require.Equal(t, actions[maxSmallEntries:], f.commitAll(nil))
	require.Equal(t, make([]error, 10), f.results)
	f.requireEmptyQueues()
}

func TestOnlyABusyNodeGathersRequestsIntoRounds(t *testing.T) {
	f, actions := newFixture(t), buildActions("eu-1", 5000, &action.Unbind{Pod: "p"})
	submit := func(selected []action.Action) {
		f.ingester.Submit(NewRequest(selected), func(error) {})
		f.world.RunFor(roundInterval / 8)
	}
	for index := range 4 {
		submit(actions[index : index+1])
		require.Len(t, f.proposals, 1)
	}
	f.world.RunFor(roundInterval)
	require.Len(t, f.proposals, 2)
	submit(actions[4:])
	require.Len(t, f.proposals, 3, "a full entry does not wait for the next round")
	require.Equal(t, actions, f.commitAll(nil))
}

func TestRoundsAreRarerOnlyWhileSeveralSourcesSendLittle(t *testing.T) {
	var rounds roundSchedule
	runRounds := func(batchesPerMillisecond float64) (interval time.Duration) {
		for range 200 {
			rounds.recordRound(rounds.nextAt, max(1, int(batchesPerMillisecond*interval.Seconds()*1000)))
			interval = rounds.nextAt - rounds.lastAt
		}
		return interval
	}
	require.Equal(t, roundInterval, runRounds(0), "one source")
	require.Equal(t, maxRoundInterval, runRounds(2))
	require.InEpsilon(t, 4*time.Millisecond, runRounds(4), 0.1)
	require.Equal(t, roundInterval, runRounds(12))
	rounds.recordRound(rounds.nextAt, 2)
	require.Equal(t, roundInterval, rounds.nextAt-rounds.lastAt, "one small round")
}

func TestSnapshotCommitsAfterTheOtherActionsOfItsRequest(t *testing.T) {
	f, actions := newFixture(t), buildActions("eu-1", 100, &action.Unbind{Pod: "p"})
	actions[0].Body = &action.Snapshot{Parts: 1}
	f.submit(actions)
	require.Equal(t, actions[1:], f.commitAll(nil))
	require.Empty(t, f.results)
	require.Equal(t, actions[:1], f.commitAll(nil))
	require.Equal(t, []error{nil}, f.results)
	f.requireEmptyQueues()
}

func TestFailedEntryFailsItsRequestOnceAndDropsTheRest(t *testing.T) {
	f, actions := newFixture(t), buildActions("eu-1", 60_000, &action.Bind{Pod: "p", Namespace: "n", Node: "n"})
	actions[0].Body = &action.Snapshot{Parts: 1}
	f.submit(actions)
	require.Less(t, len(f.commitAll(errors.ErrUnsupported)), len(actions)-1)
	require.Equal(t, []error{errors.ErrUnsupported}, f.results)
	require.Empty(t, f.proposals)
	f.requireEmptyQueues()
}

func TestNewFieldWaitsForItsFeatureVersion(t *testing.T) {
	for holder, expectedVersion := range map[*action.PutCharges]uint64{{Holder: "a"}: 2, {Holder: "a", Pod: "p"}: 3} {
		request := NewRequest([]action.Action{{Cluster: "eu-1", Version: 1, Body: &action.Transaction{Parts: 1, Changes: []action.Body{holder}}}})
		require.Equal(t, expectedVersion, request.shares[0].featureVersion)
	}
}

func TestPermissionsWaitForTheirFeatureVersion(t *testing.T) {
	request := NewRequest([]action.Action{{Cluster: "eu-1", Version: 1, Body: &action.PutRoleBinding{Name: "a", Permissions: []string{action.NoPermissions}}}})
	require.EqualValues(t, 4, request.shares[0].featureVersion)
}

func TestNewFamilyWaitsForItsFeatureVersion(t *testing.T) {
	for family, isNew := range map[action.Family]bool{action.FamilyAddress: false, action.FamilyDeviceID: true, action.FamilyFabric: true, action.FamilyRoute: true, action.FamilyStranded: true} {
		changes := []action.Body{&action.PutCharges{Holder: "a", Charges: []action.Charge{{Family: family, Counter: "x"}}}}
		for _, body := range []action.Body{changes[0], &action.Transaction{Parts: 1, Changes: changes}, &action.Snapshot{Parts: 1, Objects: changes}} {
			require.Equal(t, isNew, NewRequest([]action.Action{{Cluster: "eu-1", Version: 1, Body: body}}).shares[0].featureVersion == 3)
		}
	}
}

func TestNewKindWaitsForItsFeatureVersion(t *testing.T) {
	f := newFixture(t)
	f.featureVersion = 1
	f.submit(buildActions("eu-1", 1, &action.DeleteCharges{Holder: "h"}))
	require.ErrorContains(t, f.results[0], "needs feature version 2, and 1 is active")
	require.Empty(t, f.proposals)
}

func TestDiskReserveAdmitsOnlyRequestsThatFillAGap(t *testing.T) {
	f, actions := newFixture(t), buildActions("eu-1", 5, &action.Unbind{Pod: "p"})
	f.chain = cluster.ChainState{End: 2, Highest: 9, Gap: true}
	check := func(level DiskLevel, sent []action.Action) error {
		f.limits.Disk = level
		return f.ingester.checkRequest(NewRequest(sent))
	}
	require.NoError(t, check(DiskNormal, actions[3:]))
	require.ErrorIs(t, check(DiskLow, actions[3:]), ErrOverloaded)
	require.ErrorIs(t, check(DiskLow, actions[:2]), ErrOverloaded)
	require.ErrorIs(t, check(DiskLow, slices.Concat(actions[:2], actions[3:])), ErrOverloaded)
	require.NoError(t, check(DiskLow, actions))
	require.NoError(t, check(DiskLow, actions[2:]))
	require.ErrorIs(t, check(DiskCritical, actions[2:]), ErrOverloaded)
}

func TestAllEpochsOfAClusterShareALog(t *testing.T) {
	for epoch := 1; epoch <= 20; epoch++ {
		require.Equal(t, testRouting.SelectShard("eu-1"), testRouting.SelectShard(fmt.Sprint("eu-1@", epoch)))
	}
}

func TestLaterEpochCommitsAfterTheSnapshotOfAnEarlierOne(t *testing.T) {
	f, earlier, later := newFixture(t), buildActions("eu-1", 1, &action.Snapshot{Parts: 1}), buildActions("eu-1@2", 1, &action.Unbind{Pod: "p"})
	f.submit(slices.Concat(later, earlier))
	require.Equal(t, earlier, f.commitAll(nil))
	require.Equal(t, later, f.commitAll(nil))
	require.Equal(t, []error{nil}, f.results)
	f.requireEmptyQueues()
}

func TestPartsOfLargeTransactionNeedMemory(t *testing.T) {
	f := newFixture(t)
	f.chain = cluster.ChainState{Highest: 1, Gap: true}
	f.totalLoad.WaitingBytes = f.limits.TotalLedgerBytes
	f.clusterLoad = ClusterLoad{Load: f.totalLoad, Waiting: cluster.Waiting{HasActions: true}}
	part := &action.Transaction{Part: 1, Parts: 3, Changes: []action.Body{&action.Bind{Pod: "p", Namespace: "n", Node: "n"}}}
	require.NoError(t, f.ingester.checkRequest(NewRequest(buildActions("eu-1", 1, part))), "other transactions have the memory")
	f.clusterLoad.Waiting.TransactionBytes = map[cluster.SnapshotID]int64{{Cluster: "eu-1", Version: 1}: f.totalLoad.WaitingBytes}
	require.ErrorIs(t, f.ingester.checkRequest(NewRequest(buildActions("eu-1", 1, part))), ErrOverloaded)
}

func TestLongGapIsRefusedBeforeItUsesTheDiskReserve(t *testing.T) {
	f, actions := newFixture(t), buildActions("eu-1", 5, &action.Unbind{Pod: "p"})
	f.limits.IsDiskNearReserve = true
	f.chain = cluster.ChainState{End: 2, Highest: 9, Gap: true}
	require.NoError(t, f.ingester.checkRequest(NewRequest(actions[3:])), "few actions wait")
	f.clusterLoad.QueuedBytes = 1 << 30
	require.ErrorIs(t, f.ingester.checkRequest(NewRequest(actions[3:])), ErrOverloaded)
	require.NoError(t, f.ingester.checkRequest(NewRequest(actions[2:])), "the request fills the gap")
}
