// Package verdict stores committed verdicts and alerts, and answers queries about them.
//
// The caller applies each committed result exactly once, in control log order. What the store answers, retention
// included, then depends only on that log, so it is the same on every node. Queries are safe for concurrent use,
// and hold no lock while they read the disk or call back.
package verdict

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/versionmap"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

const checkpointFormat = "plimsoll-verdicts/2"

// Query errors.
var (
	ErrClosed     = kv.ErrClosed
	ErrNotFetched = kv.ErrNotFetched
	ErrNotFound   = errors.New("not found")
	ErrExpired    = errors.New("expired")
)

// Options configures a Store. No option changes the result of a query.
type Options struct {
	Storage kv.Options
	// Logger receives a warning when a size limit removes data before its age limit. nil selects slog.Default.
	Logger *slog.Logger
	// TailBytes is the size of the newest alerts that are served from memory. 0 selects the default.
	TailBytes int
}

// state is what a checkpoint holds besides the key-value store.
type state struct {
	Clusters  map[string]*epoch `json:"clusters"`
	Feed      feed              `json:"feed"`
	Retention retention         `json:"retention"`
	// DeletionCount counts the deletions of a cluster's verdicts, after which its keys can get other values.
	DeletionCount uint64 `json:"deletion_count,omitempty"`
	// Imports is keyed by the name of each cluster that has moved here. It is replaced, never modified.
	Imports map[string]ImportProgress `json:"imports,omitempty"`
	// Archives is keyed by the name of each removed cell whose alerts are here. It is replaced, never modified.
	Archives map[string]archive `json:"archives,omitempty"`
	// HasMovedAlerts has the name of each cluster that has had copies of alerts here. It is replaced, never modified.
	HasMovedAlerts map[string]bool `json:"has_moved_alerts,omitempty"`
	// DeletedCopies is keyed by the name of each cluster that can have copies of a deleted epoch's alerts. It is replaced, never modified.
	DeletedCopies map[string]deletedCopies `json:"deleted_copies,omitempty"`
	// RecoveryCounts counts, by cluster name, the commands that have appended lost alerts. It is replaced, never modified.
	RecoveryCounts map[string]uint64 `json:"recovery_counts,omitempty"`
	// Copies is keyed by the name of a cluster without its epoch suffix.
	Copies map[string]alertCopies `json:"copies,omitempty"`
}

// Store holds verdicts and alerts. Apply, Append, AppendPrepared, Dispute, ApplyTransferPart, SetRetention, Freeze,
// WriteBlocks and HasUnwrittenBlocks must not be called concurrently with each other.
type Store struct {
	options Options
	store   *kv.Store
	// unwrittenBlocks has the newest full blocks of the feed, oldest first.
	unwrittenBlocks []*unwrittenBlock

	// view is replaced under mutex.
	view atomic.Pointer[feedView]

	// mutex guards the fields up to summaryMutex. A query holds it only to copy a cluster or the feed.
	mutex sync.RWMutex
	state state
	// epochs has the values of state.Clusters by the name without the epoch suffix.
	epochs   map[string][]*epoch
	isClosed bool
	// damage is the error of a query that found a block missing.
	damage error

	// summaryMutex guards the next three fields. It is never held during disk I/O, so status always answers.
	summaryMutex sync.Mutex
	summaries    map[string]ClusterState
	// summaryNames has the sorted keys of summaries, unless it is shorter.
	summaryNames []string
	usage        Usage
}

// CheckFormat reads only the format of the checkpoint in checkpointDirectory.
func CheckFormat(fs vfs.FS, checkpointDirectory string) error {
	return kv.ReadState(fs, checkpointDirectory, checkpointFormat, func(codec.StreamReader) error { return nil })
}

// Open restores the state of a checkpoint that was written to checkpointDirectory, or starts empty if that is "".
func Open(checkpointDirectory string, options Options) (_ *Store, err error) {
	options.Logger, options.TailBytes = cmp.Or(options.Logger, slog.Default()), cmp.Or(options.TailBytes, defaultTailBytes)
	options.Storage.HasCompressedValues = true
	s := &Store{
		options: options, state: state{Clusters: map[string]*epoch{}, Copies: map[string]alertCopies{}},
		summaries: map[string]ClusterState{}, epochs: map[string][]*epoch{},
	}
	s.store, err = kv.Open(checkpointDirectory, options.Storage, checkpointFormat, func(_ *kv.Store, reader codec.StreamReader) error {
		return reader.ReadJSON(&s.state)
	})
	if err != nil {
		return nil, fmt.Errorf("open verdict store: %w", err)
	}
	s.state.Feed.attach(s.store)
	s.view.Store(&feedView{feed: s.state.Feed, signal: make(chan struct{})})
	for _, c := range s.state.Clusters {
		s.addEpoch(c)
	}
	s.publishUsage()
	return s, nil
}

// Freeze returns a checkpoint of the current state, which can be written while later results are applied.
func (s *Store) Freeze() (*kv.Checkpoint, error) {
	if err := cmp.Or(s.Err(), s.WriteBlocks()); err != nil {
		return nil, err
	}
	frozen := s.state
	frozen.Clusters = map[string]*epoch{}
	frozen.Copies = maps.Clone(s.state.Copies)
	frozen.Feed.trimTail(0, 0)
	for name, c := range s.state.Clusters {
		frozen.Clusters[name] = new(*c)
	}
	return s.store.Freeze(checkpointFormat, func(writer codec.StreamWriter) error { return writer.WriteJSON(frozen) })
}

// Close makes running and later queries return ErrClosed.
func (s *Store) Close() error {
	s.mutex.Lock()
	s.refuseQueries()
	s.mutex.Unlock()
	return s.store.Close()
}

func (s *Store) refuseQueries() {
	if !s.isClosed {
		s.isClosed = true
		s.closeFeed()
	}
}

// Err returns the disk error or the damage that has stopped the store, if any. The caller then opens it again.
func (s *Store) Err() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return cmp.Or(s.damage, s.store.Err())
}

// recordDamage stops the store if err, which retention does not explain, is a missing block. It returns err.
func (s *Store) recordDamage(err error) error {
	if errors.Is(err, versionmap.ErrMissingBlock) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.damage = cmp.Or(s.damage, err)
		s.refuseQueries()
	}
	return err
}

// update runs change while no query copies the state. After an error queries return ErrClosed, so that a partial
// change is never visible.
func (s *Store) update(change func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return cmp.Or(s.damage, ErrClosed)
	}
	if err := change(); err != nil {
		s.refuseQueries()
		return err
	}
	s.publishFeed()
	s.publishUsage()
	return nil
}

// Apply is Append and WriteBlocks. It returns the alerts of result.
func (s *Store) Apply(result *cluster.Result, committedAt time.Time) (alerts []api.Alert, err error) {
	if err := s.Append(result, committedAt); err != nil {
		return nil, err
	}
	for index := range result.Outcome.Epochs {
		alerts = append(alerts, result.Outcome.Epochs[index].Alerts...)
	}
	return alerts, s.WriteBlocks()
}

// Append adds a committed result. It sets the Seq and RaisedAt of its alerts, and removes from it the verdicts that a
// disputed window has already. The caller must not modify result afterwards. CheckFetched must have accepted it.
func (s *Store) Append(result *cluster.Result, committedAt time.Time) error {
	return s.AppendPrepared(&PreparedResult{Result: result, CommittedAt: committedAt})
}

// AppendPrepared is Append for a result that Prepare may have got.
func (s *Store) AppendPrepared(result *PreparedResult) error {
	err := s.update(func() error {
		change := result.Outcome.Lifecycle
		if change != nil && change.Kind == cluster.Delete {
			if err := s.deleteEpochs(result.Name); err != nil {
				return err
			}
		}
		for index := range result.Outcome.Epochs {
			outcome := &result.Outcome.Epochs[index]
			if s.state.Clusters[outcome.Cluster] == nil || change != nil && change.Kind == cluster.Adopt {
				s.ensureEpoch(outcome.Cluster).Generation = result.Outcome.State.Generation
			}
			if change != nil && change.Kind == cluster.Adopt {
				s.ensureEpoch(outcome.Cluster).AdoptedVersion = outcome.State.End
			}
			if err := s.applyOutcome(outcome, result.CommittedAt, result.takeEntries(index)); err != nil {
				return err
			}
		}
		if err := s.enforceRetention(result.CommittedAt); err != nil {
			return err
		}
		if change != nil && (change.Kind == cluster.Delete || change.Kind == cluster.Adopt) {
			s.recordDeletedCopies(result.Name, result.Outcome.State.DeletedEpoch)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("store the result of cluster %s up to step %d: %w", result.Name, result.To.Step, err)
	}
	return nil
}

func (s *Store) applyOutcome(outcome *cluster.EpochOutcome, committedAt time.Time, prepared []feedEntry) error {
	c := s.ensureEpoch(outcome.Cluster)
	if err := c.removeRepeatedVerdicts(outcome); err != nil {
		return err
	}
	if err := s.markRepeatedAlerts(outcome.Cluster, outcome.Alerts); err != nil {
		return err
	}
	firstSeq := s.state.Feed.LastSeq + 1
	entries, err := s.numberAlerts(outcome.Alerts, committedAt, prepared)
	if err != nil {
		return err
	}
	if outcome.HasFindingCounts && c.FindingCounts == nil {
		s.clearFindingCounts(outcome.Cluster)
	}
	added, err := c.applyResult(outcome, firstSeq)
	if err != nil {
		return err
	}
	s.state.Retention.Verdicts.TotalBytes += added.addedBytes
	if !s.state.Retention.isMigrating {
		c.OpenSize = c.OpenSize.addSize(dataSize{added.addedBytes, added.windowBytes})
	}
	if err := s.appendEntries(entries); err != nil {
		return err
	}
	if len(entries) > 0 {
		s.publishFeed() // Whoever sees the summary finds its alerts.
	}
	s.publishSummary(c)
	return nil
}

func (s *Store) ensureEpoch(name string) *epoch {
	c := s.state.Clusters[name]
	if c == nil {
		c = &epoch{ClusterState: ClusterState{Cluster: name}, Tag: s.state.DeletionCount}
		s.addEpoch(c)
	}
	return c
}

func (s *Store) addEpoch(c *epoch) {
	c.attach(s.store)
	name, _ := action.SplitEpoch(c.Cluster)
	s.state.Clusters[c.Cluster] = c
	s.epochs[name] = append(s.epochs[name], c)
	s.publishSummary(c)
}

// clearFindingCounts is for the epoch that takes the ledger from the others of its name.
func (s *Store) clearFindingCounts(epochName string) {
	name, _ := action.SplitEpoch(epochName)
	for _, c := range s.epochs[name] {
		if c.FindingCounts != nil {
			c.FindingCounts = nil
			s.publishSummary(c)
		}
	}
}

// deleteCluster removes the verdicts of all epochs of name. Their alerts stay in the feed.
func (s *Store) deleteCluster(name string) error {
	if err := s.deleteEpochs(name); err != nil {
		return err
	}
	return s.deleteMovedAlerts(name, getMovedAlertsPrefix(name).PrefixEnd())
}

// deleteEpochs is deleteCluster without the copies of alerts, from which another cell may have to recover its feed.
func (s *Store) deleteEpochs(name string) error {
	s.summaryMutex.Lock()
	for _, c := range s.epochs[name] {
		delete(s.state.Clusters, c.Cluster)
		delete(s.summaries, c.Cluster)
	}
	s.summaryNames = nil
	s.summaryMutex.Unlock()
	s.state.Retention.forgetCluster(name, s.epochs[name])
	delete(s.epochs, name)
	s.state.DeletionCount++
	// An epoch suffix has only digits, and so sorts before the copies.
	return s.store.DeleteSpans(kv.NewPrefixSpan(kv.OwnerPrefix(name)), kv.Span{Start: kv.Key(name + "@"), End: getMovedAlertsPrefix(name)})
}

// listEpochPrefixes returns the key prefixes of all epochs of the cluster name.
func listEpochPrefixes(name string) []kv.Key {
	return []kv.Key{kv.OwnerPrefix(name), kv.Key(name + "@")}
}

func (s *Store) publishSummary(c *epoch) {
	s.summaryMutex.Lock()
	defer s.summaryMutex.Unlock()
	s.summaries[c.Cluster] = c.ClusterState
}

// Clusters returns every cluster, sorted by name. It never waits for the disk, and works after Close.
func (s *Store) Clusters() []ClusterState {
	s.summaryMutex.Lock()
	defer s.summaryMutex.Unlock()
	if len(s.summaryNames) != len(s.summaries) {
		s.summaryNames = slices.Sorted(maps.Keys(s.summaries))
	}
	states := make([]ClusterState, len(s.summaryNames))
	for index, name := range s.summaryNames {
		states[index] = s.summaries[name]
	}
	return states
}

// VisitClusters passes visit each element of Clusters, in any order. visit must neither keep it nor call the store.
func (s *Store) VisitClusters(visit func(*ClusterState)) {
	s.summaryMutex.Lock()
	defer s.summaryMutex.Unlock()
	var state ClusterState
	for _, state = range s.summaries {
		visit(&state)
	}
}

// FindCluster returns the element of Clusters for name, which has its epoch suffix.
func (s *Store) FindCluster(name string) (ClusterState, bool) {
	s.summaryMutex.Lock()
	defer s.summaryMutex.Unlock()
	summary, found := s.summaries[name]
	return summary, found
}

// copyEpoch returns a copy for a query, which is empty if name is unknown.
func (s *Store) copyEpoch(name string) (*epoch, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return nil, ErrClosed
	}
	if c := s.state.Clusters[name]; c != nil {
		return new(*c), nil
	}
	return &epoch{}, nil
}

// copyFeed returns a copy for a query. Unlike view, it has the effect of each deletion that has begun.
func (s *Store) copyFeed() (feed, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return feed{}, ErrClosed
	}
	return s.state.Feed, nil
}
