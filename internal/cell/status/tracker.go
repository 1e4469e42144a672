package status

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// AllIndexes is the ClusterProgress.CoveredIndex of a cluster that has no unpublished input.
const AllIndexes = math.MaxUint64

// Update is the progress of a node's pipeline since the last one.
type Update struct {
	// Indexes holds the applied index of each group.
	Indexes []uint64
	// Results lists what the verdict store has applied, in order.
	Results []*cluster.Result
	// ResultHandles is empty, or has the ClusterProgress.Handle of each result's cluster.
	ResultHandles []*Handle
	// Clusters includes each cluster whose progress has changed, so it is valid together with Indexes.
	Clusters []ClusterProgress
	// ClockOrigin is the cell's time at the zero of the monotonic clock, or nil if that is not known.
	ClockOrigin *time.Time
}

// ClusterProgress says how much of a cluster's dispatched input is published.
type ClusterProgress struct {
	// Name has no epoch suffix.
	Name string
	// Handle, unless it is nil, saves the lookup of Name. The caller keeps one for each cluster.
	Handle *Handle
	// CoveredIndex is the log index up to which each input has a published result.
	CoveredIndex uint64
	// Acknowledged has the highest version of each epoch in the input above CoveredIndex. Apply copies it.
	Acknowledged []EpochVersion
	// IsDisputed is set while nodes disagree on the cluster's results.
	IsDisputed bool
	IsFenced   bool
	// DeletedEpoch is the highest epoch number that was deleted, or 0.
	DeletedEpoch int
	// LocalDeletedEpoch is the same in this node's own steps, which need no quorum.
	LocalDeletedEpoch int
	Identity          string
}

// Handle caches the tracker's state of one cluster. The zero value is ready, and only Apply may use it.
type Handle struct {
	state      *clusterState
	resetCount int
}

// LoggedVersion is the highest version of an epoch in the action log Group, whose last entry of that epoch is at Index.
type LoggedVersion struct {
	Version int64
	Group   int
	Index   uint64
	// IsDeleted says that a committed entry has deleted the epoch.
	IsDeleted bool
}

// EpochVersion is a version of one epoch.
type EpochVersion struct {
	Cluster string
	Version int64
}

// Tracker combines a node's proofs with what it has published. It is safe for concurrent use.
type Tracker struct {
	selectShard func(cluster string) int

	// reportMutex is taken before mutex for a pass over all clusters, so that the event loop waits behind at most one.
	reportMutex sync.Mutex
	// visitedStates is reused by ListUnchecked, under reportMutex.
	visitedStates []verdict.ClusterState

	// confirmedAt is the highest GroupProgress.ConfirmedAt, and epochCount the size of epochs. They are written under mutex.
	// Each request and reply reads them, and thousands of those would otherwise queue ahead of the event loop after a report.
	confirmedAt, epochCount atomic.Int64

	mutex    sync.Mutex
	groups   []groupProofs // group 0 is the control log
	clusters map[string]*clusterState
	// epochs has each epoch that has a published result or dispatched input.
	epochs map[string]*epoch
	// gapped has the elements of epochs whose chain has a gap.
	gapped map[string]*epoch
	// restricted has the elements of clusters that are fenced or have a deleted epoch. Admission asks that of each request,
	// and a map of few clusters stays in the CPU cache.
	restricted map[string]*clusterState
	resetCount int
	// logged has the highest version of each epoch that was on the disk when the node started.
	logged map[string]LoggedVersion
	// committed has, by cluster name, what this node has acknowledged, which a follower can do before it has the entry.
	committed  map[string][]committedVersion
	listStates func() []verdict.ClusterState
	prefetcher store.Prefetcher
}

type committedVersion struct {
	EpochVersion
	shard int
	at    time.Duration
}

type clusterState struct {
	ClusterProgress
	shard int
	// epochs has the cluster's elements of Tracker.epochs, in order of creation.
	epochs []*epoch
	// These are the first elements of the lists, so that a cluster with one epoch is a single allocation.
	firstEpoch         epoch
	epochBuffer        [1]*epoch
	acknowledgedBuffer [1]EpochVersion
}

// NewTracker returns a tracker with no proof.
func NewTracker(groupCount int, selectShard func(cluster string) int) *Tracker {
	tracker := &Tracker{selectShard: selectShard, groups: make([]groupProofs, groupCount), committed: map[string][]committedVersion{}}
	for group := range tracker.groups {
		tracker.groups[group].ConfirmedAt = Never
	}
	tracker.confirmedAt.Store(int64(Never))
	tracker.Reset(func() []verdict.ClusterState { return nil })
	return tracker
}

// Reset forgets what was published, and switches to the verdict store whose Clusters method is listStates.
func (t *Tracker) Reset(listStates func() []verdict.ClusterState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for group := range t.groups {
		t.groups[group].AppliedAt = Never
		t.groups[group].appliedIndex = 0
	}
	t.listStates = listStates
	t.clusters = map[string]*clusterState{}
	t.epochs = map[string]*epoch{}
	t.gapped = map[string]*epoch{}
	t.restricted = map[string]*clusterState{}
	t.resetCount++
	for _, state := range listStates() {
		name, _ := action.SplitEpoch(state.Cluster)
		t.updateEpoch(t.getEpoch(t.getCluster(name), state.Cluster), state.ChainState, Never, Never)
	}
	t.epochCount.Store(int64(len(t.epochs)))
}

// AddProof takes the answer to a ReadIndex request.
func (t *Tracker) AddProof(group int, requestedAt time.Duration, index uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.groups[group].add(proof{requestedAt, index})
	t.confirmedAt.Store(max(t.confirmedAt.Load(), int64(requestedAt)))
}

// SetLoggedVersions takes the highest version of each epoch that a restarted node has found in its log. They count
// until the pipeline has read their entries, because it may have called them checked before it stopped.
func (t *Tracker) SetLoggedVersions(versions map[string]LoggedVersion) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.logged = versions
}

// RecordCommit takes the highest version of epochName in a request that this node has learned to be committed at the time at.
func (t *Tracker) RecordCommit(epochName string, version int64, at time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name, _ := action.SplitEpoch(epochName)
	versions := t.committed[name]
	for index := len(versions) - 1; index >= 0; index-- {
		if previous := &versions[index]; previous.Cluster == epochName {
			if !t.isDispatched(*previous) {
				version = max(version, previous.Version)
			}
			previous.Version, previous.at = version, at
			return
		}
	}
	epochName = strings.Clone(epochName)
	t.committed[epochName[:len(name)]] = append(versions, committedVersion{EpochVersion{epochName, version}, t.selectShard(name), at})
}

func (t *Tracker) isDispatched(committed committedVersion) bool {
	return t.groups[committed.shard].AppliedAt > committed.at
}

// Apply takes the progress of the pipeline.
func (t *Tracker) Apply(update Update) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, result := range update.Results {
		var handle *Handle
		if len(update.ResultHandles) > 0 {
			t.prefetchClusters(index, len(update.Results), func(index int) *Handle { return update.ResultHandles[index] })
			handle = update.ResultHandles[index]
		}
		t.applyResult(t.resolveHandle(handle, result.Name), result, update.ClockOrigin)
	}
	for index := range update.Clusters {
		t.prefetchClusters(index, len(update.Clusters), func(index int) *Handle { return update.Clusters[index].Handle })
		t.applyProgress(&update.Clusters[index])
	}
	for group, index := range update.Indexes {
		t.groups[group].advance(index)
	}
	t.epochCount.Store(int64(len(t.epochs)))
}

// prefetchClusters loads the states of the next few of count handles into the CPU cache, at every few values of index.
func (t *Tracker) prefetchClusters(index, count int, getHandle func(index int) *Handle) {
	const prefetchedCount = 16
	if index%prefetchedCount != 0 {
		return
	}
	for ahead := index; ahead < min(index+prefetchedCount, count); ahead++ {
		if handle := getHandle(ahead); handle != nil && handle.state != nil {
			store.Prefetch(&t.prefetcher, handle.state)
		}
	}
	t.prefetcher.Flush()
}

// resolveHandle is getCluster with a handle, which may be nil.
func (t *Tracker) resolveHandle(handle *Handle, name string) *clusterState {
	if handle == nil {
		return t.getCluster(name)
	}
	if handle.resetCount != t.resetCount {
		*handle = Handle{t.getCluster(name), t.resetCount}
	}
	return handle.state
}

func (t *Tracker) applyProgress(progress *ClusterProgress) {
	owner := t.resolveHandle(progress.Handle, progress.Name)
	kept := owner.Acknowledged[:0]
	for _, acknowledged := range progress.Acknowledged {
		if _, number := action.SplitEpoch(acknowledged.Cluster); number > progress.DeletedEpoch {
			kept = append(kept, EpochVersion{t.getEpoch(owner, acknowledged.Cluster).name, acknowledged.Version})
		}
	}
	if progress.IsFenced || progress.DeletedEpoch > 0 {
		t.restricted[progress.Name] = owner
	} else if owner.IsFenced || owner.DeletedEpoch > 0 {
		delete(t.restricted, progress.Name)
	}
	owner.ClusterProgress = *progress
	owner.Handle, owner.Acknowledged = nil, kept
}

func (t *Tracker) applyResult(owner *clusterState, result *cluster.Result, clockOrigin *time.Time) {
	if result.Outcome.Lifecycle != nil {
		// The result lists each epoch that is left. Their gaps and heartbeats are of unknown age.
		for _, e := range owner.epochs {
			delete(t.epochs, e.name)
			delete(t.gapped, e.name)
		}
		owner.epochs = owner.epochBuffer[:0]
	}
	acknowledgedAfter := t.getPublishedAt(owner)
	for index := range result.Outcome.Epochs {
		changed := &result.Outcome.Epochs[index]
		t.updateEpoch(t.getEpoch(owner, changed.Cluster), changed.State, dateHeartbeat(changed, clockOrigin, acknowledgedAfter), acknowledgedAfter)
	}
}

// updateEpoch is epoch.update, which it must replace for an element of t.epochs.
func (t *Tracker) updateEpoch(e *epoch, chain cluster.ChainState, heartbeatAfter, acknowledgedAfter time.Duration) {
	if chain.Gap && !e.chain.Gap {
		t.gapped[e.name] = e
	} else if !chain.Gap && e.chain.Gap {
		delete(t.gapped, e.name)
	}
	e.update(chain, heartbeatAfter, acknowledgedAfter)
}

// dateHeartbeat returns a lower bound of the arrival of the heartbeat in outcome, or Never if there is none. A pause or
// a partition of the receiving node can delay the commit, which is all that acknowledgedAfter dates.
func dateHeartbeat(outcome *cluster.EpochOutcome, clockOrigin *time.Time, acknowledgedAfter time.Duration) time.Duration {
	switch {
	case !outcome.Heartbeat:
		return Never
	case outcome.HeartbeatTime == 0 || clockOrigin == nil:
		return acknowledgedAfter
	default:
		return max(min(acknowledgedAfter, time.UnixMilli(outcome.HeartbeatTime).Sub(*clockOrigin)), Never)
	}
}

func (t *Tracker) getCluster(name string) *clusterState {
	found := t.clusters[name]
	if found == nil {
		found = &clusterState{ClusterProgress: ClusterProgress{Name: name, CoveredIndex: AllIndexes}, shard: t.selectShard(name)}
		found.epochs, found.Acknowledged = found.epochBuffer[:0], found.acknowledgedBuffer[:0]
		t.clusters[name] = found
	}
	return found
}

func (t *Tracker) getEpoch(owner *clusterState, epochName string) *epoch {
	if count := len(owner.epochs); count > 0 && owner.epochs[count-1].name == epochName {
		return owner.epochs[count-1]
	}
	found := t.epochs[epochName]
	if found == nil {
		if found = &owner.firstEpoch; len(owner.epochs) > 0 {
			found = new(epoch)
		}
		*found = epoch{name: epochName, owner: owner, heartbeatAfter: Never}
		t.epochs[found.name] = found
		owner.epochs = append(owner.epochs, found)
	}
	return found
}

// getPublishedAt returns a time such that each input that target had before it has a published result.
func (t *Tracker) getPublishedAt(target *clusterState) time.Duration {
	log := &t.groups[target.shard]
	publishedAt := min(t.groups[0].AppliedAt, log.AppliedAt)
	if target.CoveredIndex < log.appliedIndex {
		publishedAt = min(publishedAt, log.findProofTime(target.CoveredIndex))
	}
	return publishedAt
}

// GetProgress returns the progress of group.
func (t *Tracker) GetProgress(group int) GroupProgress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.groups[group].GroupProgress
}

// ListProgress returns the progress of each group.
func (t *Tracker) ListProgress() []GroupProgress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.listProgress()
}

func (t *Tracker) listProgress() []GroupProgress {
	progress := make([]GroupProgress, len(t.groups))
	for group := range t.groups {
		progress[group] = t.groups[group].GroupProgress
	}
	return progress
}

// IsApplied reports whether the node has applied group through index.
func (t *Tracker) IsApplied(group int, index uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.groups[group].appliedIndex >= index
}

// IsPublished reports whether each input of the cluster name, up to index in the action log group, has a published
// result. The name "" stands for every cluster of the log.
func (t *Tracker) IsPublished(group int, index uint64, name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.groups[group].appliedIndex < index {
		return false
	}
	if name != "" {
		found := t.clusters[name]
		return found == nil || found.CoveredIndex >= index
	}
	for _, candidate := range t.clusters {
		if candidate.shard == group && candidate.CoveredIndex < index {
			return false
		}
	}
	return true
}

// HasQuorum reports whether any group has a proof from the last MaxProofAge.
func (t *Tracker) HasQuorum(now time.Duration) bool {
	return GroupProgress{ConfirmedAt: time.Duration(t.confirmedAt.Load())}.IsAvailable(now)
}

// FindChain returns the published state of an epoch, and whether the epoch has any committed input.
func (t *Tracker) FindChain(epochName string) (cluster.ChainState, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.epochs[epochName]; found != nil {
		return found.chain, true
	}
	return cluster.ChainState{}, false
}

// CountEpochs returns the number of epochs that FindChain finds.
func (t *Tracker) CountEpochs() int { return int(t.epochCount.Load()) }

// CountClusterEpochs is CountEpochs for the cluster name.
func (t *Tracker) CountClusterEpochs(name string) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.clusters[name]; found != nil {
		return len(found.epochs)
	}
	return 0
}

// GetIdentity returns the identity of the cluster name, or "" if no source has stated one.
func (t *Tracker) GetIdentity(name string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.clusters[name]; found != nil {
		return found.Identity
	}
	return ""
}

// IsFenced reports whether the cluster name is fenced.
func (t *Tracker) IsFenced(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.restricted[name]
	return found != nil && found.IsFenced
}

// GetDeletedEpoch returns the highest epoch number of the cluster name that was deleted, or 0.
func (t *Tracker) GetDeletedEpoch(name string) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.restricted[name]; found != nil {
		return found.DeletedEpoch
	}
	return 0
}

// ListOpenGaps returns the gaps that have a timer, sorted by epoch. A timer runs only while the cluster's input is
// published without delay: otherwise the missing action may be among that input.
func (t *Tracker) ListOpenGaps(now time.Duration) []control.OpenGap {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var gaps []control.OpenGap
	for name, e := range t.gapped {
		if !e.owner.IsFenced {
			gaps = append(gaps, control.OpenGap{
				GapTimeout: cluster.GapTimeout{Cluster: name, ChainEnd: e.chain.GetTimedEnd(), TimeoutCount: e.chain.TimeoutCount},
				IsTimed:    now-t.getPublishedAt(e.owner) <= MaxProofAge,
			})
		}
	}
	slices.SortFunc(gaps, func(a, b control.OpenGap) int { return cmp.Compare(a.Cluster, b.Cluster) })
	return gaps
}
