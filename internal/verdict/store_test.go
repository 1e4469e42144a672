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
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/kv"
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

func (s *testStore) applyClusters(results ...evaluator.ClusterResult) []api.Alert {
	alerts, err := s.Apply(&evaluator.Result{Clusters: results}, s.now)
	require.NoError(s.t, err)
	return alerts
}

// appendActions adds count consecutive actions, of which the first violationCount violate.
func (s *testStore) appendActions(name string, count, violationCount int) {
	result := evaluator.ClusterResult{Cluster: name}
	for index := range count {
		s.ends[name]++
		version := s.ends[name]
		result.Evaluated, result.State = append(result.Evaluated, version), evaluator.ChainState{End: version, Highest: version}
		if index < violationCount {
			result.Alerts = append(result.Alerts, api.Alert{ID: action.FormatID(name, version), Cluster: name, Version: version, Rules: api.Rules[:1]})
		}
	}
	s.applyClusters(result)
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
	store, state := newTestStore(t, Options{}), evaluator.ChainState{End: 20, Highest: 20}
	store.applyClusters(evaluator.ClusterResult{Cluster: "a", Evaluated: []int64{10, 20}, LostWindows: []api.VersionRange{{From: 1, To: 9}}, State: state})
	store.applyClusters(evaluator.ClusterResult{Cluster: "a", Unmatched: []int64{5, 10}, State: state})
	require.False(t, store.Clusters()[0].NeedsSnapshot)
	store.requireWindow(api.WindowClear, "a", 10, 20)

	store.applyClusters(evaluator.ClusterResult{Cluster: "a", Unmatched: []int64{5, 15}, State: state})
	require.True(t, store.Clusters()[0].NeedsSnapshot)
	require.Equal(t, []api.SourceFault{{Version: 15, Kind: api.FaultSkippedVersion}}, store.Clusters()[0].SourceFaults)
	store.requireWindow(api.WindowUnchecked, "a", 10, 20)

	store.applyClusters(evaluator.ClusterResult{Cluster: "a", SnapshotApplied: true, State: state})
	store.applyClusters(evaluator.ClusterResult{Cluster: "a", Unmatched: []int64{15}, State: state})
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
