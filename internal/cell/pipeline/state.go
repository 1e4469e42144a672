package pipeline

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// Initial is the state from which a pipeline continues. Only Verdicts and Blocks are required.
type Initial struct {
	Control SavedControl
	// Logs[0] is group 1. Each cluster that the log had created by then is in Clusters.
	Logs     []LogState
	Clusters []LoadedCluster
	Verdicts *verdict.Store
	Blocks   *cluster.BlockStore
	Volume   Volume
}

// SavedControl is the state of the control log after the entry at Index. The verdict store is saved beside it.
type SavedControl struct {
	Index    uint64            `json:"index"`
	State    control.State     `json:"state"`
	GapTimer control.GapTimer  `json:"gap_timer,omitempty"`
	Machines map[string][]byte `json:"machines,omitempty"`
}

// LoadedCluster is a cluster that has all its input up to CoveredIndex.
type LoadedCluster struct {
	Cluster      *cluster.Cluster
	CoveredIndex uint64
}

// Origin is the entry that created a cluster. A new cluster with Configure has all its input up to Index-1.
type Origin struct {
	Index     uint64
	Configure *cluster.Configure
}

// Open returns a pipeline that continues from initial, and restores the state machines. After an error the caller
// still owns the stores.
func Open(initial Initial, options Options) (*Pipeline, error) {
	saved := initial.Control
	if saved.State.Revision == 0 {
		saved.State = control.NewState()
	}
	if err := saved.State.CheckSupport(options.FeatureVersion); err != nil {
		return nil, err
	}
	if err := restoreMachines(saved.Machines, options); err != nil {
		return nil, err
	}
	options.Cluster.Blocks = initial.Blocks
	options.Cluster.Logger = cmp.Or(options.Cluster.Logger, slog.New(slog.DiscardHandler))
	options.ManyClusterCount = cmp.Or(options.ManyClusterCount, DefaultManyClusterCount)
	options.MaxQueuedBytes = cmp.Or(options.MaxQueuedBytes, defaultMaxQueuedBytes)
	p := &Pipeline{
		options: options, runners: map[string]*runner{}, contested: map[string]*runner{},
		control:   controlReader{state: saved.State, appliedIndex: saved.Index},
		publisher: newPublisher(initial.Verdicts, options.StateMachines), gapTimer: saved.GapTimer, volume: initial.Volume,
		isNotified: true, // Open may run off the loop, so nothing is reported before Start.
	}
	p.proposer = proposer{pipeline: p, timerAt: notDue}
	p.grouper.pipeline = p
	for index, divisor := range poolDivisors {
		p.pools[index].limitBytes = options.MemoryLimitBytes/divisor + 1
	}
	p.publisher.applyConfig(saved.State.Config, saved.State.Time)
	p.restoreRunners(initial)
	p.isNotified = false
	return p, nil
}

func restoreMachines(snapshots map[string][]byte, options Options) error {
	for name, machine := range options.StateMachines {
		snapshot, isSaved := snapshots[name]
		if !isSaved {
			snapshot = options.InitialMachines[name]
		}
		if err := machine.Restore(snapshot); err != nil {
			return fmt.Errorf("restore state machine %q: %w", name, err)
		}
	}
	return nil
}

func (p *Pipeline) restoreRunners(initial Initial) {
	logs := make([]LogState, p.options.Routing.ShardCount)
	copy(logs, initial.Logs)
	for offset, state := range logs {
		p.dispatchers = append(p.dispatchers, &dispatcher{pipeline: p, group: offset + 1, state: state, readIndex: state.Index, partIndexes: map[string]int{}})
	}
	positions := p.control.state.Positions
	for _, name := range slices.Sorted(maps.Keys(positions)) {
		r := p.getRunner(name)
		r.published = positions[name]
		r.visibleIndex = r.published.Index
	}
	for _, loaded := range initial.Clusters {
		d := p.getRunner(loaded.Cluster.Name()).dispatcher
		d.readIndex = min(d.readIndex, loaded.CoveredIndex)
	}
	for _, loaded := range initial.Clusters {
		p.getRunner(loaded.Cluster.Name()).install(loaded)
	}
}

// ClusterInfo describes the local state of a cluster, as of its last finished task.
type ClusterInfo struct {
	Name  string
	Group int
	// Origin is nil if the cluster was loaded from a checkpoint.
	Origin     *Origin
	Position   cluster.Position
	AddedIndex uint64
	// CoveredIndex is the index up to which the cluster has all its input.
	CoveredIndex uint64
	// VerifiedStep is the last step that is published, equal on this node, and contested by no peer.
	VerifiedStep uint64
	// PublishedStep is the last step that the control log has accepted.
	PublishedStep uint64
	// InputBytes counts the log bytes of the input since the cluster was loaded, and LoadCount the times that it was.
	InputBytes int64
	LoadCount  int
	// IsBusy is set during a task, and IsFailed from a failure until ReplaceCluster.
	IsBusy, IsFailed bool
	cluster.State
}

func (r *runner) describe() ClusterInfo {
	coveredIndex := r.queuedIndex
	if len(r.queue) > 0 {
		coveredIndex = r.queue[0].index - 1
	} else if !r.isDetached {
		coveredIndex = max(coveredIndex, r.dispatcher.readIndex)
	}
	return ClusterInfo{
		Name: r.name, Group: r.dispatcher.group, Origin: r.origin,
		Position: r.summary.position, AddedIndex: r.summary.addedIndex, CoveredIndex: coveredIndex,
		VerifiedStep: r.getTrustedStep(), PublishedStep: r.published.Step, InputBytes: r.inputBytes, LoadCount: r.loadCount,
		IsBusy: r.isBusy, IsFailed: r.machine == nil, State: r.summary.state,
	}
}

// ListClusters describes every cluster that the action logs have created so far, sorted by name.
func (p *Pipeline) ListClusters() []ClusterInfo {
	clusters := make([]ClusterInfo, 0, len(p.runners))
	for _, r := range p.listRunners() {
		if r.isCreated() {
			clusters = append(clusters, r.describe())
		}
	}
	return clusters
}

// FindCluster describes the cluster name, if an action log has created it.
func (p *Pipeline) FindCluster(name string) (ClusterInfo, bool) {
	r := p.runners[name]
	if r == nil || !r.isCreated() {
		return ClusterInfo{}, false
	}
	return r.describe(), true
}

// ReplaceCluster continues a cluster that Output.FailedClusters has listed from loaded, or from its Origin if loaded
// is nil. The cluster reads the input that it lacks from the log.
func (p *Pipeline) ReplaceCluster(name string, loaded *LoadedCluster) {
	r := p.runners[name]
	invariants.Assert(r.machine == nil && !r.isBusy, "a cluster that has not failed is replaced")
	if loaded == nil {
		loaded = new(r.buildFromOrigin())
	}
	r.install(*loaded)
	r.schedule()
}

// ListLogStates returns the state of each action log, starting with group 1.
func (p *Pipeline) ListLogStates() []LogState {
	states := make([]LogState, len(p.dispatchers))
	for index, d := range p.dispatchers {
		states[index] = d.state
	}
	return states
}

// GetLogState returns the state of the action log group.
func (p *Pipeline) GetLogState(group int) LogState { return p.dispatchers[group-1].state }

// GetVolume measures the input up to ListLogStates.
func (p *Pipeline) GetVolume() Volume { return p.volume }

// GetBlocks returns the block store of the clusters.
func (p *Pipeline) GetBlocks() *cluster.BlockStore { return p.options.Cluster.Blocks }

// GetClusterOptions returns the options with which to load a cluster for ReplaceCluster.
func (p *Pipeline) GetClusterOptions() cluster.Options { return p.options.Cluster }

// FrozenPublisher is a consistent view of all that the control log has published.
type FrozenPublisher struct {
	// Verdicts must be written or discarded before the pipeline's storage is closed.
	Verdicts       *kv.Checkpoint
	control        SavedControl
	encodeMachines func() map[string][]byte
}

// EncodeControl may be called on any goroutine.
func (f *FrozenPublisher) EncodeControl() SavedControl {
	saved := f.control
	saved.Machines = f.encodeMachines()
	return saved
}

// FreezePublisher passes done a view at GetAppliedIndex, without stopping the publisher. It fails with
// ErrPublisherWaits while the publisher cannot reach that index.
func (p *Pipeline) FreezePublisher(done func(*FrozenPublisher, error)) {
	frozen := &FrozenPublisher{control: SavedControl{Index: p.control.appliedIndex, State: p.control.state.Clone(), GapTimer: p.gapTimer}}
	p.submitStages(0, func(trailing *trailingCalls) (err error) {
		if len(p.publisher.pending) > 0 {
			return ErrPublisherWaits
		}
		frozen.encodeMachines = freezeInStages(p.options.StateMachines, trailing)
		frozen.Verdicts, err = p.publisher.store.Freeze()
		return err
	}, func(err error) {
		if err == nil {
			done(frozen, nil)
			return
		}
		if frozen.Verdicts != nil {
			frozen.Verdicts.Discard()
		}
		done(nil, err)
	})
}
