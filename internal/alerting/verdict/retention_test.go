package verdict

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func (s *testStore) advanceDays(dayCount int) {
	for range dayCount * 24 {
		s.now = s.now.Add(time.Hour)
		s.applyOutcomes()
	}
}

func (s *testStore) listSeqs(after uint64) (seqs []uint64, err error) {
	_, err = s.ScanAlerts(api.AlertQuery{After: after}, func(seq uint64, _ []byte) error {
		seqs = append(seqs, seq)
		return nil
	})
	return seqs, err
}

func TestDefaultsKeepVerdicts30DaysAndAlerts90Days(t *testing.T) {
	store := newTestStore(t, Options{})
	store.appendActions("a", 3000, 100)
	store.advanceDays(29)
	store.requireWindow(api.WindowClear, "a", 101, 3000)
	store.appendActions("a", 10, 1)
	store.restoreFromCheckpoint()

	store.advanceDays(2)
	store.requireWindow(api.WindowUnchecked, "a", 101, 3000)
	store.requireWindow(api.WindowUnchecked, "a", 3000, 3010)
	store.requireWindow(api.WindowViolations, "a", 3001, 3010)
	require.EqualValues(t, 3000, store.Clusters()[0].ExpiredVersion)
	require.Len(t, store.listVerdicts("a", 1, math.MaxInt64), 10)
	require.EqualError(t, store.ScanVerdicts("a", 3000, 3010, nil), "the verdicts of cluster a up to version 3000 have expired")

	store.advanceDays(59)
	_, err := store.FindAlert("a", 1)
	require.NoError(t, err, "an alert outlives its verdict")

	store.advanceDays(2)
	_, err = store.FindAlert("a", 1)
	require.ErrorIs(t, err, ErrExpired)
	_, err = store.listSeqs(98)
	require.EqualError(t, err, "the alerts with seq 99 to 100 have expired: resume with after=100")
	for _, after := range []uint64{0, 100} {
		seqs, err := store.listSeqs(after)
		require.NoError(t, err)
		require.Equal(t, []uint64{101}, seqs)
	}
	require.Zero(t, store.Usage().Alerts.EvictedBytes)
}

func TestClockJumpExpiresNothing(t *testing.T) {
	store := newTestStore(t, Options{})
	store.appendActions("a", 10, 1)
	store.advanceDays(2)
	store.now = store.now.AddDate(10, 0, 0)
	store.advanceDays(1)
	store.requireWindow(api.WindowViolations, "a", 1, 10)
	seqs, err := store.listSeqs(0)
	require.NoError(t, err)
	require.Len(t, seqs, 1)
}

func TestSizeLimitsBoundStorageAndAgreeBetweenNodes(t *testing.T) {
	const limitBytes = 50_000
	stores := []*testStore{newTestStore(t, Options{}), newTestStore(t, Options{Storage: kv.Options{Directory: "live"}, TailBytes: 1})}
	for _, store := range stores {
		store.SetRetention(config.Retention{VerdictBytes: limitBytes, AlertBytes: limitBytes})
	}
	for round := range 1000 {
		for _, store := range stores {
			store.appendActions([]string{"a", "b"}[round%2], 500, 5)
		}
		if round%300 == 0 {
			stores[1].restoreFromCheckpoint()
		}
		require.Equal(t, stores[0].Clusters(), stores[1].Clusters())
		require.Equal(t, stores[0].Usage(), stores[1].Usage())
	}
	for _, usage := range []LogicalUsage{stores[1].Usage().Verdicts, stores[1].Usage().Alerts} {
		require.InDelta(t, limitBytes*0.98, usage.RetainedBytes, limitBytes*0.02)
		require.Greater(t, usage.EvictedBytes, int64(5*limitBytes))
	}
	storedBytes := 0
	require.NoError(t, stores[1].store.Scan(kv.Key{0}, kv.Key{0xff}, func(entry kv.Entry) error {
		storedBytes += len(entry.Key) + len(entry.Value)
		return nil
	}))
	require.Less(t, storedBytes, 2*limitBytes)
	require.NoError(t, stores[1].Close())
}

func TestExpiryDuringScanIsAnError(t *testing.T) {
	newStore := func() (store *testStore, expireAll func() error) {
		store = newTestStore(t, Options{TailBytes: 1})
		store.appendActions("a", 5000, 5000)
		return store, func() error {
			store.SetRetention(config.Retention{VerdictBytes: 1, AlertBytes: 1})
			store.applyOutcomes()
			return nil
		}
	}
	store, expireAll := newStore()
	require.ErrorIs(t, store.ScanVerdicts("a", 1, 5000, func([]byte) error { return expireAll() }), ErrExpired)
	store, expireAll = newStore()
	_, err := store.ScanAlerts(api.AlertQuery{}, func(uint64, []byte) error { return expireAll() })
	require.ErrorIs(t, err, ErrExpired)
}

// newStoreWithLostWindow returns a store whose cluster a has lost versions 1 to 5000 and evaluated 5010 and 5020.
func newStoreWithLostWindow(t *testing.T) (*testStore, cluster.ChainState) {
	store, state := newTestStore(t, Options{}), cluster.ChainState{End: 5020, Highest: 5020}
	store.applyOutcomes(cluster.EpochOutcome{
		Cluster: "a", Evaluated: []int64{5010, 5020}, Documents: cluster.Documents{LostWindows: []api.VersionRange{{From: 1, To: 5000}}}, State: state,
	})
	return store, state
}

func newUncheckedVerdicts(versions ...int64) (verdicts []api.Verdict) {
	for _, version := range versions {
		verdicts = append(verdicts, api.Verdict{ID: action.FormatID("a", version), Verdict: api.OutcomeUnchecked})
	}
	return verdicts
}

func TestArrivalInExpiredRangeGetsVerdictUnlessItWasEvaluated(t *testing.T) {
	store, state := newStoreWithLostWindow(t)
	store.advanceDays(31)
	require.EqualValues(t, 5020, store.Clusters()[0].ExpiredVersion)
	for range 2 {
		store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Unmatched: []int64{7, 5010}, State: state})
	}
	state.End, state.Highest = 5030, 5030
	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Evaluated: []int64{5030}, Unchecked: []int64{5015, 5025}, State: state})
	store.restoreFromCheckpoint()

	expected := append(newUncheckedVerdicts(7, 5015, 5025), api.Verdict{ID: "a:5030", Verdict: api.OutcomeSafe})
	require.Equal(t, expected, store.listVerdicts("a", 1, math.MaxInt64))
	require.Equal(t, expected[:1], store.listVerdicts("a", 1, 5014))
	require.Equal(t, expected[:1], store.listVerdicts("a", 7, 7))
	require.ErrorIs(t, store.ScanVerdicts("a", 5010, 5010, nil), ErrExpired)
	require.ErrorIs(t, store.ScanVerdicts("a", 7, 5010, nil), ErrExpired)
}

// The arrival is a retry for one chain and a skipped version for the other, and only expired data says which.
func TestSkippedVersionInExpiredRangeReadsAsExpiredLikeRetry(t *testing.T) {
	for _, version := range []int64{1, 15} {
		for _, evaluated := range [][]int64{{1, 10, 15, 20}, {10, 20}} {
			store, state := newTestStore(t, Options{}), cluster.ChainState{End: 20, Highest: 20}
			store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Evaluated: evaluated, State: state})
			store.advanceDays(31)
			store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Unmatched: []int64{version}, State: state})

			require.Equal(t, []ClusterState{{Cluster: "a", ChainState: state, ExpiredVersion: 20}}, store.Clusters())
			for _, from := range []int64{0, 1, version} {
				require.ErrorIs(t, store.ScanVerdicts("a", from, version, nil), ErrExpired, "from %d to %d", from, version)
				store.requireWindow(api.WindowUnchecked, "a", from, version)
			}
			_, err := store.FindAlert("a", version)
			require.ErrorIs(t, err, ErrExpired)
			require.Empty(t, store.listVerdicts("a", 1, math.MaxInt64))
		}
	}
}

func TestArrivalInExpiredRangeOfFailedClusterGetsVerdict(t *testing.T) {
	store, state := newTestStore(t, Options{}), cluster.ChainState{End: 1, Highest: 9, Failed: true}
	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Evaluated: []int64{1}, Unmatched: []int64{9}, State: state})
	store.advanceDays(31)
	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Unmatched: []int64{1, 5}, State: state})
	require.Equal(t, newUncheckedVerdicts(5), store.listVerdicts("a", 1, math.MaxInt64))
}

func TestLateVerdictExpiresByItsOwnAge(t *testing.T) {
	store, state := newStoreWithLostWindow(t)
	var odd, even []int64
	for version := int64(1); version < 5000; version += 2 {
		odd, even = append(odd, version), append(even, version+1)
	}
	store.advanceDays(29)
	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Unmatched: even, State: state})
	store.advanceDays(29)
	require.Equal(t, newUncheckedVerdicts(even...), store.listVerdicts("a", 1, math.MaxInt64))

	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Unmatched: odd, State: state})
	store.advanceDays(2)
	require.Equal(t, newUncheckedVerdicts(odd...), store.listVerdicts("a", 1, math.MaxInt64))
	store.advanceDays(29)
	require.Empty(t, store.listVerdicts("a", 1, math.MaxInt64))
}

// The limit and the load are those of the defaults and of ten times the reference fleet, both divided by 2^18.
func TestWindowsOutlastTheListOfSafeActions(t *testing.T) {
	const limitBytes, hourlyActionCount = defaultMaxBytes >> 18, 300_000 * 3600 >> 18
	store := newTestStore(t, Options{})
	store.SetRetention(config.Retention{VerdictBytes: limitBytes})
	for hour := range int64(32 * 24) {
		store.now = store.now.Add(time.Hour)
		store.appendActions("a", hourlyActionCount, 1)
		if hour == 400 {
			store.restoreFromCheckpoint()
		}
		first := max(0, hour-30*24+1)*hourlyActionCount + 1
		store.requireWindow(api.WindowViolations, "a", first, first+hourlyActionCount-1)
		store.requireWindow(api.WindowClear, "a", first+1, first+hourlyActionCount-1)
		require.LessOrEqual(t, store.Usage().Verdicts.RetainedBytes, int64(limitBytes+limitBytes/segmentCount))
		require.LessOrEqual(t, len(store.state.Retention.Windows.Segments), 2*segmentCount)
	}
	store.requireWindow(api.WindowUnchecked, "a", 24*hourlyActionCount+2, 25*hourlyActionCount)
	require.Zero(t, store.Usage().Windows.EvictedBytes)

	old := int64(100*hourlyActionCount + 2)
	err := store.ScanVerdicts("a", old, old+9, nil)
	require.ErrorIs(t, err, ErrExpired)
	require.ErrorContains(t, err, "windows are still answered from version")
	require.ErrorContains(t, store.Usage().CheckRetention(config.Retention{VerdictAge: config.Duration(48 * time.Hour)}), "retention.verdict_age")

	// Without the list, this arrival could be a version that the chain has skipped.
	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Unmatched: []int64{old}, State: store.Clusters()[0].ChainState})
	store.requireWindow(api.WindowUnchecked, "a", old, old+9)
	store.requireWindow(api.WindowClear, "a", old+1, old+9)
}

func TestWindowsTakeAtMostHalfOfTheSizeLimit(t *testing.T) {
	const limitBytes = 50_000
	store := newTestStore(t, Options{})
	store.SetRetention(config.Retention{VerdictBytes: limitBytes})
	for range 500 {
		store.appendActions("a", 100, 20)
	}
	require.InDelta(t, limitBytes/2*0.98, store.Usage().Windows.RetainedBytes, limitBytes/2*0.02)
	expired := store.Clusters()[0].GetWindowExpiredVersion()
	store.requireWindow(api.WindowUnchecked, "a", expired, expired)
	store.requireWindow(api.WindowViolations, "a", expired+1, expired+1)
}
