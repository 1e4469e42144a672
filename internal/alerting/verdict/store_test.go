package verdict

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/versionmap"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

type testStore struct {
	*Store
	t   require.TestingT
	now time.Time
	// ends has the last version that appendActions used in each cluster.
	ends map[string]int64
}

func newTestStore(t require.TestingT, options Options) *testStore {
	if options.Logger = slog.New(slog.DiscardHandler); options.Storage.FS == nil {
		options.Storage.FS = vfs.NewMem()
	}
	store, err := Open("", options)
	require.NoError(t, err)
	return &testStore{store, t, time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC), map[string]int64{}}
}

func (s *testStore) applyOutcomes(results ...cluster.EpochOutcome) []api.Alert {
	alerts, err := s.Apply(&cluster.Result{Outcome: cluster.Outcome{Epochs: results}}, s.now)
	require.NoError(s.t, err)
	return alerts
}

// appendActions adds count consecutive actions, of which the first violationCount violate.
func (s *testStore) appendActions(name string, count, violationCount int) {
	result := cluster.EpochOutcome{Cluster: name}
	for index := range count {
		s.ends[name]++
		version := s.ends[name]
		result.Evaluated, result.State = append(result.Evaluated, version), cluster.ChainState{End: version, Highest: version}
		if index < violationCount {
			result.Alerts = append(result.Alerts, api.Alert{ID: action.FormatID(name, version), Cluster: name, Version: version, Rules: rules.ListNames()[:1]})
		}
	}
	s.applyOutcomes(result)
}

// restoreFromCheckpoint checks that what is applied between Freeze and WriteTo is not in the checkpoint.
func (s *testStore) restoreFromCheckpoint() {
	checkpoint, err := s.Freeze()
	require.NoError(s.t, err)
	s.appendActions("discarded", 70, 70)
	require.NoError(s.t, errors.Join(s.options.Storage.FS.RemoveAll("checkpoint"), checkpoint.WriteTo("checkpoint"), s.Close()))
	s.Store, err = Open("checkpoint", s.options)
	require.NoError(s.t, err)
}

func (s *testStore) listVerdicts(name string, from, to int64) (verdicts []api.Verdict) {
	require.NoError(s.t, s.ScanVerdicts(name, from, to, func(lines []byte) error {
		for line := range bytes.Lines(lines) {
			verdicts = append(verdicts, api.Verdict{})
			require.NoError(s.t, json.Unmarshal(line, &verdicts[len(verdicts)-1]))
		}
		return nil
	}))
	return verdicts
}

func (s *testStore) requireWindow(expected api.WindowResult, name string, from, to int64) {
	actual, err := s.Window(name, from, to)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, actual, "versions %d to %d", from, to)
}

func TestUnmatchedArrivalGetsVerdictOnlyIfItHasNone(t *testing.T) {
	store, state := newTestStore(t, Options{}), cluster.ChainState{End: 20, Highest: 20}
	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Evaluated: []int64{10, 20}, Documents: cluster.Documents{LostWindows: []api.VersionRange{{From: 1, To: 9}}}, State: state})
	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Unmatched: []int64{5, 10}, State: state})
	require.False(t, store.Clusters()[0].NeedsSnapshot)
	store.requireWindow(api.WindowUnchecked, "a", 10, 10)
	store.requireWindow(api.WindowClear, "a", 11, 20)

	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Unmatched: []int64{5, 15}, State: state})
	require.True(t, store.Clusters()[0].NeedsSnapshot)
	require.Equal(t, []api.SourceFault{{Version: 15, Kind: api.FaultSkippedVersion}}, store.Clusters()[0].SourceFaults)
	store.requireWindow(api.WindowUnchecked, "a", 11, 20)

	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", SnapshotApplied: true, State: state})
	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Unmatched: []int64{15}, State: state})
	require.False(t, store.Clusters()[0].NeedsSnapshot)
	require.Equal(t, []api.Verdict{
		{ID: "a:5", Verdict: api.OutcomeUnchecked}, {ID: "a:10", Verdict: api.OutcomeSafe},
		{ID: "a:15", Verdict: api.OutcomeUnchecked}, {ID: "a:20", Verdict: api.OutcomeSafe},
	}, store.listVerdicts("a", 1, 20))
}

func TestUnknownClusterIsUnchecked(t *testing.T) {
	store := newTestStore(t, Options{})
	store.requireWindow(api.WindowUnchecked, "a", 0, 0)
	require.Empty(t, store.listVerdicts("a", 0, 9))
	_, err := store.FindAlert("a", 1)
	require.ErrorIs(t, err, ErrNotFound)
}

// followAlerts reads the feed up to lastSeq, and returns an error unless it is gapless.
func followAlerts(store *Store, lastSeq uint64) (err error) {
	for cursor := uint64(0); err == nil && cursor < lastSeq; {
		if newest, signal := store.WatchAlerts(); newest == cursor {
			<-signal
		}
		_, err = store.ScanAlerts(api.AlertQuery{After: cursor}, func(seq uint64, _ []byte) error {
			if cursor++; seq != cursor {
				return errors.New("the feed has a gap")
			}
			return nil
		})
	}
	return err
}

func TestConcurrentQueriesSeeEveryAlertAndEndAtClose(t *testing.T) {
	const resultCount, alertsPerResult = 200, 7
	store := newTestStore(t, Options{Storage: kv.Options{Directory: "live"}, TailBytes: 1})
	var followers, unfinished errgroup.Group
	for range 4 {
		followers.Go(func() error { return followAlerts(store.Store, resultCount*alertsPerResult) })
	}
	unfinished.Go(func() error { return followAlerts(store.Store, math.MaxUint64) })
	unfinished.Go(func() (err error) {
		for err == nil {
			err = store.ScanVerdicts("a", 1, math.MaxInt64, func([]byte) error { return nil })
		}
		return err
	})
	for range resultCount {
		store.appendActions("a", 100, alertsPerResult)
	}
	require.NoError(t, followers.Wait())
	require.NoError(t, store.Close())
	require.ErrorIs(t, unfinished.Wait(), ErrClosed)
	require.Len(t, store.Clusters(), 1)
}

func TestMissingBlockIsAnErrorAndStopsTheStore(t *testing.T) {
	for _, table := range []byte{'e', 'v'} {
		for blockIndex := range 3 {
			store := newTestStore(t, Options{})
			for range 3 {
				store.appendActions("a", 1024, 1024)
			}
			store.appendActions("a", 10, 0)
			from := int64(1024*blockIndex + 1)
			require.NoError(t, store.store.Write(kv.Entry{Key: kv.NewPrefix("a", table).WithNumber(uint64(from + 1023))}))
			var err error
			if table == 'v' {
				_, err = store.Window("a", from, from+5)
			} else {
				err = store.ScanVerdicts("a", 1, math.MaxInt64, func([]byte) error { return nil })
			}
			require.ErrorIs(t, err, versionmap.ErrMissingBlock)
			require.ErrorIs(t, store.Err(), versionmap.ErrMissingBlock)
			_, err = store.Freeze()
			require.ErrorIs(t, err, versionmap.ErrMissingBlock, "damage must not enter a checkpoint")
		}
	}
}

func TestAlertIsFoundByEveryAffectedTenant(t *testing.T) {
	store := newTestStore(t, Options{TailBytes: 1})
	outcome := cluster.EpochOutcome{Cluster: "a", Evaluated: []int64{1}, State: cluster.ChainState{End: 1, Highest: 1}}
	outcome.Alerts = []api.Alert{{ID: "a:1", Cluster: "a", Version: 1, Tenant: "acme", Tenants: []string{"acme", "globex"}}}
	store.applyOutcomes(outcome)
	store.appendActions("b", 2*blockAlertCount, 2*blockAlertCount)
	alerts, err := store.ListAlerts(api.AlertQuery{AlertFilter: api.AlertFilter{Tenant: "globex"}})
	require.NoError(t, err)
	require.Len(t, alerts, 1)
}

func TestDisputedWindowIsUncheckedAndItsVerdictsAreNotRepeated(t *testing.T) {
	store := newTestStore(t, Options{})
	store.appendActions("a", 2, 0)
	store.appendActions("a", 2, 1)
	require.NoError(t, store.Dispute("a", api.VersionRange{From: 3, To: 4}))
	store.restoreFromCheckpoint()
	store.ends["a"] = 2
	store.appendActions("a", 4, 3)
	store.requireWindow(api.WindowClear, "a", 1, 2)
	store.requireWindow(api.WindowUnchecked, "a", 4, 6)
	store.requireWindow(api.WindowViolations, "a", 5, 6)
	alerts, err := store.ListAlerts(api.AlertQuery{})
	require.NoError(t, err)
	require.Len(t, alerts, 2)
	require.Equal(t, []string{"a:3", "a:5"}, []string{alerts[0].ID, alerts[1].ID})
	require.Len(t, store.listVerdicts("a", 1, 6), 6)
}

func TestVerdictsOfAWrongResultThatWentFurtherAreNotRepeated(t *testing.T) {
	store := newTestStore(t, Options{})
	store.appendActions("a", 4, 4)
	require.NoError(t, store.Dispute("a", api.VersionRange{From: 1, To: 4}))
	// The majority's chain ends at version 2.
	store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", State: cluster.ChainState{End: 2, Highest: 2}})
	store.ends["a"] = 2
	store.appendActions("a", 3, 3)
	alerts, err := store.ListAlerts(api.AlertQuery{})
	require.NoError(t, err)
	require.Len(t, alerts, 5)
	require.Len(t, store.listVerdicts("a", 1, 5), 5)
}

func TestDeletedClusterLeavesOnlyItsAlerts(t *testing.T) {
	store := newTestStore(t, Options{})
	for _, name := range []string{"a", "a@2", "ab"} {
		store.appendActions(name, 3000, 1)
	}
	store.advanceDays(29)
	deletion := &cluster.Lifecycle{Kind: cluster.Delete, Name: "a", Generation: 1}
	_, err := store.Apply(&cluster.Result{Name: "a", Outcome: cluster.Outcome{Lifecycle: deletion}}, store.now)
	require.NoError(t, err)
	require.Len(t, store.Clusters(), 1)
	store.requireWindow(api.WindowUnchecked, "a@2", 2, 3)
	store.requireWindow(api.WindowClear, "ab", 2, 3000)
	seqs, err := store.listSeqs(0)
	require.NoError(t, err)
	require.Len(t, seqs, 3)

	store.ends["a"] = 0
	store.appendActions("a", 2000, 0)
	store.advanceDays(2)
	store.requireWindow(api.WindowClear, "a", 1, 2000)
	require.Len(t, store.listVerdicts("a", 1, math.MaxInt64), 2000, "the new cluster has only its own verdicts, for their whole age limit")
}

func TestLostWindowCountOutlastsTheList(t *testing.T) {
	store := newTestStore(t, Options{})
	for index := range int64(maxListedLostWindows + 1) {
		lost := cluster.Documents{LostWindows: []api.VersionRange{{From: 2*index + 1, To: 2*index + 1}}}
		store.applyOutcomes(cluster.EpochOutcome{Cluster: "a", Documents: lost})
	}
	require.Len(t, store.Clusters()[0].LostWindows, maxListedLostWindows)
	require.EqualValues(t, maxListedLostWindows+1, store.Clusters()[0].LostWindowCount)
}
