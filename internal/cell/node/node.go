package node

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/cell/status"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// tickInterval is the period of proofs, peer reports and housekeeping.
const tickInterval = 100 * time.Millisecond

// Node is one member of a cell.
type Node struct {
	*environment
	lock        io.Closer
	exportMutex sync.Mutex
	// historySlot is held by the one query for holders or usage that has a copy of a ledger.
	historySlot chan struct{}

	admission      admission
	freshness      freshness
	logged         loggedVersions
	peers          peers
	confirmations  confirmations
	clock          cellClock
	disk           diskMonitor
	secrets        secretMonitor
	starvation     starvationMonitor
	commands       commands
	leader         leaderDuties
	loader         loader
	checkpointer   checkpointer
	reconciliation reconciliation
	isDraining     bool
	// hasRestoreMarker is set from a restore until the node has joined the new cell.
	hasRestoreMarker bool
	// leaderTerm is the last term of the control group in which a leader was known.
	leaderTerm uint64
	// hasMismatched stays set for the life of the process.
	hasMismatched bool

	// The loop publishes these to other goroutines.
	health            atomic.Pointer[api.Health]
	controlLeadership atomic.Pointer[leadershipState]
	store             atomic.Pointer[verdict.Store]
	config            atomic.Pointer[revisedConfig]
	featureVersion    atomic.Uint64
	dataLossID        atomic.Uint64
	// hasWholeHistory and isRepaired are those of the loader.
	hasWholeHistory, isRepaired atomic.Bool
	isTrial                     atomic.Bool
	// cellID is stored after dataLossID and isTrial.
	cellID atomic.Uint64
}

// leadershipState says whether the node leads a group. replaced is closed once the next state is stored.
type leadershipState struct {
	isLocal  bool
	replaced chan struct{}
}

// Open reads the data directory and starts the node on the loop of host. It blocks on the disk.
func Open(host platform.Platform, options Options) (*Node, error) {
	options.applyDefaults()
	if err := options.Routing.Validate(); err != nil {
		return nil, err
	}
	lock, checkpoints, err := openDataDirectory(host.Disk, options.DataDirectory)
	if err != nil {
		return nil, err
	}
	clock := &correctedClock{Clock: host.Clock}
	host.Clock, options.Replica.OnClockLoss = clock, clock.addLostDuration
	n := &Node{lock: lock, environment: &environment{Platform: host, options: options, logger: options.Logger, checkpoints: checkpoints}}
	n.historySlot = make(chan struct{}, 1)
	n.tracker = status.NewTracker(n.countGroups(), options.Routing.SelectShard)
	n.logged = newLoggedVersions(n.environment)
	if n.log, err = n.openLog(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	n.isTrial.Store(n.log.IsTrial())
	n.workers = pipeline.NewWorkers(host.Loop, options.CoreCount)
	n.metrics = newMetrics(n.Status)
	n.metrics.registry.MustRegister(prometheus.CollectorFunc(n.collectRetentionMetrics))
	n.health.Store(&api.Health{Phase: api.PhaseRecovering})
	n.controlLeadership.Store(&leadershipState{replaced: make(chan struct{})})
	n.config.Store(&revisedConfig{Config: &config.Config{}})
	n.assembleComponents()
	host.Loop.Post(n.start)
	return n, nil
}

func (n *Node) openLog() (*replica.Set, error) {
	options := n.options.Replica
	options.Name = n.options.Name
	options.Peers = n.options.Peers
	options.GroupCount = n.countGroups()
	options.Directory = n.Disk.PathJoin(n.options.DataDirectory, logDirectoryName)
	options.CatchUpBytesPerSecond = n.options.CatchUpBytesPerSecond
	options.Logger = n.logger
	options.OnFailure = n.options.OnFailure
	options.OnCheckpointNeeded = n.loader.requestDownload
	options.IsInputHeld = n.reconciliation.isInputHeld
	options.NewEntryFilter = n.newCopyFilter
	options.OnCommit = func(group int, _ uint64) {
		if n.pipeline != nil {
			n.pipeline.ObserveCommit(group)
		}
	}
	options.OnLeaderChange = func(group int, leadership replica.Leadership) {
		if group == replica.ControlGroup {
			n.observeControlLeadership(leadership)
		}
	}
	if err := n.checkStoredFormats(&options); err != nil {
		return nil, err
	}
	if err := n.readRestoreMarker(&options); err != nil {
		return nil, err
	}
	return replica.Open(n.Platform, options)
}

func (n *Node) observeControlLeadership(leadership replica.Leadership) {
	if leadership.Leader != "" && leadership.Term != n.leaderTerm {
		n.leaderTerm = leadership.Term
		n.metrics.leaderChanges.Inc()
	}
	previous := n.controlLeadership.Swap(&leadershipState{isLocal: leadership.IsLocal, replaced: make(chan struct{})})
	close(previous.replaced)
	if n.pipeline != nil {
		n.pipeline.ObserveLeadership()
	}
}

func (n *Node) assembleComponents() {
	shared := n.environment
	n.freshness = freshness{environment: shared, clock: &n.clock, reconciliation: &n.reconciliation}
	n.peers = peers{environment: shared, reports: map[string]receivedReport{}, bodies: ingest.NewBodyTable(n.options.Name, n.Clock)}
	n.confirmations = confirmations{environment: shared, peers: &n.peers, confirmedSteps: map[string]uint64{}, requested: map[string]bool{}}
	n.starvation = starvationMonitor{environment: shared, peers: &n.peers}
	n.clock = cellClock{environment: shared, peers: &n.peers}
	n.disk = diskMonitor{environment: shared, peers: &n.peers, worker: n.Loop.NewWorker("disk-usage", 1)}
	n.commands = commands{environment: shared, freshness: &n.freshness, clock: &n.clock, outcomes: map[uint64]*pipeline.CommandOutcome{}}
	n.leader = leaderDuties{environment: shared, peers: &n.peers, clock: &n.clock, disk: &n.disk, openProposals: map[string]bool{}}
	n.reconciliation = reconciliation{environment: shared, clock: &n.clock}
	n.admission.assemble(shared, &n.freshness, &n.disk, &n.clock)
	n.assembleStorage()
}

func (n *Node) buildPipelineOptions() pipeline.Options {
	clusterOptions := n.options.Cluster
	clusterOptions.Logger = n.logger
	clusterOptions.Panics = new(cluster.PanicSet)
	return pipeline.Options{
		Platform: n.Platform, Workers: n.workers, Log: n.log, Routing: n.options.Routing, Cluster: clusterOptions,
		StateMachines: n.options.StateMachines, InitialMachines: pipeline.FreezeMachines(n.options.StateMachines)(),
		FeatureVersion: n.options.FeatureVersion, MaxQueuedBytes: n.options.MaxQueuedBytes, MaxPinnedBytes: n.options.getMaxPinnedBytes(),
		MemoryLimitBytes: n.options.MemoryLimitBytes, TotalLedgerBytes: n.options.getTotalLedgerBytes(),
		ManyClusterCount: n.options.ManyClusterCount, GetCellTime: n.clock.getTime, Notify: n.handleOutput,
		// No alert may be raised between a data loss and its record, which starts the feed's next generation.
		IsCellTimeKnown: func() bool { return n.clock.isKnown() && n.reconciliation.isFinished() },
	}
}

func (n *Node) start() {
	n.Network.Handle(platform.LaneNode, n.peers.handleReport)
	n.startStorage()
	n.logged.start()
	n.log.Start()
	n.runTick()
}

func (n *Node) runTick() {
	replication := n.log.GetStatus()
	n.dataLossID.Store(replication.DataLossID)
	n.isTrial.Store(n.log.IsTrial())
	n.cellID.Store(replication.CellID)
	n.peers.runTick(replication.Members)
	n.clock.runTick()
	n.disk.runTick()
	n.checkSecrets()
	n.loader.runTick(len(replication.Members))
	if !replication.IsRecovering {
		n.removeRestoreMarker()
		n.freshness.requestProofs()
	}
	n.reconciliation.runTick()
	n.freshness.isLogIncomplete = replication.HasVoteFloor || replication.IsRecovering
	n.freshness.update()
	sent := n.buildReport()
	if n.pipeline != nil {
		n.pipeline.SetDiskLow(n.disk.checkBacklogPause())
		n.pipeline.RunTick()
		sent.Votes = n.pipeline.Arbitrate(n.peers.listVotes(), n.peers.countQuorumMembers())
		sent.Steps = n.confirmations.takeReport()
		n.leader.runTick(n.freshness.isCaughtUp.Load())
		n.copyAwaitedConfiguration()
		n.checkpointer.runTick()
	}
	n.admission.advance()
	n.publishHistoryState()
	sent.IsLeader = n.log.GetLeadership(replica.ControlGroup).Leader == n.options.Name
	sent.Abstains = n.starvation.updateAbstention(sent)
	n.log.SetMayLead((n.freshness.mayLead() && n.hasWholeHistory.Load() || n.loader.isMigrating()) && !n.isDraining && !sent.Abstains)
	health := n.describeHealth(replication)
	n.health.Store(health)
	sent.Phase = health.Phase
	sent.IsDiskSlow = replication.IsDiskSlow
	sent.NeedsLogs = n.loader.updateLogHold(n.freshness.isCaughtUp.Load())
	n.peers.broadcast(sent)
	n.Loop.PostAfter(tickInterval, n.runTick)
}

// handlePipelineChange must be called when the pipeline has been replaced, or set to nil.
func (n *Node) handlePipelineChange() {
	n.checkpointer.reset()
	n.reconciliation.reset()
	n.freshness.isCaughtUp.Store(false)
	n.publishHistoryState()
	if n.pipeline != nil {
		n.store.Store(n.pipeline.GetStore())
		n.tracker.Reset(n.pipeline.GetStore().Clusters)
		return
	}
	lastStates := n.store.Swap(nil).Clusters()
	n.tracker.Reset(func() []verdict.ClusterState { return lastStates })
}

// handleOutput carries out what the pipeline has reported.
func (n *Node) handleOutput() {
	source := n.pipeline
	if source == nil {
		return
	}
	output := source.TakeOutput()
	if output.Failure != nil {
		n.loader.handleFailure(output.Failure)
		return
	}
	if output.Config != nil && output.Revision != n.config.Load().Revision {
		n.config.Store(&revisedConfig{output.Config, output.Revision})
		n.leader.copyConfiguration()
	}
	n.featureVersion.Store(source.GetState().FeatureVersion)
	output.ClockOrigin = n.clock.origin.Load()
	n.tracker.Apply(output.Update)
	n.commands.recordOutcomes(output.Commands)
	n.observeOutput(&output)
	n.copyAwaitedConfiguration()
	n.freshness.update()
	n.admission.advance()
	for _, failure := range output.FailedClusters {
		if n.pipeline == source {
			n.loader.reloadCluster(failure)
		}
	}
}

func (n *Node) observeOutput(output *pipeline.Output) {
	if output.MismatchCount > 0 {
		n.hasMismatched = true
		n.metrics.digestMismatches.Add(float64(output.MismatchCount))
	}
	if len(output.Results) == 0 || !n.freshness.isCaughtUp.Load() {
		return
	}
	n.metrics.observeResults(output.Results, n.clock.getTime())
}

// GetLog returns the replicated logs, which may be used on the loop only. A simulation inspects and stalls them.
func (n *Node) GetLog() *replica.Set { return n.log }

// Drain transfers the node's leaderships to its peers, so that stopping it costs the cell no election timeout.
// It returns once the node leads nothing, no peer can take over, or ctx ends.
func (n *Node) Drain(ctx context.Context) error { return n.runOperation(ctx, n.drain) }

func (n *Node) drain(done func(error)) {
	n.isDraining = true
	n.log.Drain()
	if err := n.freshness.checkReady(); err != nil {
		done(err)
		return
	}
	n.freshness.waitUntil(func() bool {
		leadsNothing := !slices.ContainsFunc(n.log.GetStatus().Groups, func(group replica.GroupStatus) bool { return group.IsLocal })
		return leadsNothing || n.peers.countPeers(func(peer *report) bool { return peer.Phase.IsCaughtUp() }) == 0
	}, done)
}

// Close releases the data directory. The loop and its workers must have stopped.
func (n *Node) Close() error {
	return errors.Join(n.loader.closeStorage(), n.log.Close(), n.lock.Close())
}
