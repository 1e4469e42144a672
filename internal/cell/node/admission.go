package node

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/lease"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/cell/status"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// refusalMemory is how long a refusal stays among the warnings. It covers a client's longest retry delay.
const refusalMemory = 2 * time.Second

// deletionDelay is how long a deletion waits after its publication. By then each node knows of it, or acknowledges nothing.
const deletionDelay = 3 * time.Second

// From minOffloadedReplyEpochs on, a worker passes outcomes to the callers. With a connection for each of 10,000 clusters,
// waking their writers is an eighth of the loop's work (journal/many-clusters.md).
const minOffloadedReplyEpochs = 1024

// Submit returns nil once all of request is synced on a majority. The node uses request until then, even if ctx
// has ended.
func (n *Node) Submit(ctx context.Context, request *ingest.Request) error {
	return waitForCallback(ctx, func(done func(error)) { n.SubmitAsync(request, done) })
}

// SubmitAsync is Submit with a callback, which runs on the loop or a worker, and must not block.
func (n *Node) SubmitAsync(request *ingest.Request, done func(error)) {
	startedAt, hasOnlyHeartbeats := n.Clock.Elapsed(), request.HasOnlyHeartbeats()
	finish := func(err error) {
		reply := func() {
			err = classifyError(err)
			n.metrics.observeSubmit(request.CountActions(), n.Clock.Elapsed()-startedAt, err)
			done(err)
		}
		if n.tracker.CountEpochs() < minOffloadedReplyEpochs {
			reply()
		} else {
			n.admission.replyWorker.Submit(reply, nil)
		}
	}
	n.Loop.Dispatch(func() {
		// Without the cell's time the node is not ready, and refuses the request at once.
		origin := n.clock.origin.Load()
		if origin != nil {
			request.DateHeartbeats(origin.Add(startedAt))
		}
		if hasOnlyHeartbeats && origin != nil && n.pipeline != nil && n.pipeline.HasManyClusters() {
			n.admission.heartbeats.AddRequest(request, startedAt, finish)
		} else {
			n.admission.submit(request, finish)
		}
	})
}

// CheckOverload returns ErrOverloaded if Submit would very likely do so for any cluster. A server calls it before it
// reads a request, so that an overload costs no parsing.
func (n *Node) CheckOverload() error {
	overload := n.admission.overload.Load()
	if overload == nil {
		return nil
	}
	n.metrics.observeSubmit(0, 0, *overload)
	return *overload
}

// IsSaturated reports whether admitted actions wait because the node as a whole has too many. A server then holds large
// requests back before it parses them.
func (n *Node) IsSaturated() bool { return n.admission.isSaturated.Load() }

// HasManyClusters reports whether the node knows at least pipeline.DefaultManyClusterCount epochs.
func (n *Node) HasManyClusters() bool {
	return n.tracker.CountEpochs() >= pipeline.DefaultManyClusterCount
}

// OpenBody announces a large request to the node's peers, so that its copies can wait for it.
func (n *Node) OpenBody(key ingest.BodyKey) *ingest.OpenBody {
	return n.peers.bodies.OpenBody(key)
}

func (n *Node) newCopyFilter() func(data []byte) []byte {
	filter := ingest.NewCopyFilter(n.Random.Uint64())
	return func(data []byte) []byte {
		filtered, removedCount := filter.FilterEntry(data)
		n.metrics.droppedCopies.Add(float64(removedCount))
		return filtered
	}
}

// admission connects the ingester to the rest of the node. It implements ingest.Cell.
type admission struct {
	copies ledgerCopies
	*environment
	*status.Tracker
	freshness   *freshness
	disk        *diskMonitor
	ingester    *ingest.Ingester
	heartbeats  *ingest.HeartbeatQueue
	replyWorker platform.Worker

	lastRefusal error
	refusedAt   time.Duration
	overload    atomic.Pointer[error]
	isSaturated atomic.Bool
}

func (a *admission) assemble(shared *environment, freshness *freshness, disk *diskMonitor, clock *cellClock) {
	*a = admission{environment: shared, Tracker: shared.tracker, freshness: freshness, disk: disk, replyWorker: shared.Loop.NewWorker("reply", 1)}
	a.ingester = ingest.NewIngester(ingest.Options{
		Platform: shared.Platform, Log: shared.log, Routing: shared.options.Routing, Cell: a, GetCellTime: clock.getTime,
		CoreCount: shared.options.CoreCount,
	})
	if tracker, isTracker := a.options.StateMachines[incident.MachineName].(*incident.Tracker); isTracker {
		tracker.SetDelayedByteLimit(a.options.getIncidentBytes())
	}
	a.heartbeats = ingest.NewHeartbeatQueue(shared.Platform, a.submit)
}

func (a *admission) submit(request *ingest.Request, done func(error)) {
	if err := a.freshness.checkReady(); err != nil {
		done(err)
		return
	}
	a.ingester.Submit(request, func(err error) {
		if errors.Is(err, ErrOverloaded) || errors.Is(err, ErrTooLarge) {
			a.lastRefusal = err
			a.refusedAt = a.Clock.Elapsed()
		}
		switch _, isPartial := errors.AsType[*ingest.PartialError](err); {
		case isPartial:
			a.acknowledge(request, func(other error) { done(cmp.Or(other, err)) })
		case err != nil:
			done(err)
		default:
			a.acknowledge(request, done)
		}
	})
	a.isSaturated.Store(a.ingester.IsSaturated())
}

// acknowledge finishes a committed request once the node knows every deletion that had returned before its commit.
func (a *admission) acknowledge(request *ingest.Request, done func(error)) {
	committedAt := a.Clock.Elapsed()
	request.VisitHighestVersions(func(epoch string, version int64) { a.RecordCommit(epoch, version, committedAt) })
	isInformed := func() bool { return committedAt-a.GetProgress(replica.ControlGroup).AppliedAt <= deletionDelay }
	if isInformed() {
		done(a.ingester.CheckDeletions(request))
		return
	}
	a.freshness.waitUntil(isInformed, func(err error) { done(cmp.Or(err, a.ingester.CheckDeletions(request))) })
}

// GetDeletedEpoch implements ingest.Cell. It includes a deletion that a forced recovery has taken from the action log only:
// the verdicts that would mark a resent action as a duplicate are deleted.
func (a *admission) GetDeletedEpoch(name string) int {
	deleted := a.Tracker.GetDeletedEpoch(name)
	if leases, isTable := a.options.StateMachines[lease.MachineName].(*lease.Table); isTable {
		return max(deleted, leases.GetDeletedEpoch(name))
	}
	return deleted
}

// advance must be called when the load may have fallen, and at every tick.
func (a *admission) advance() {
	a.ingester.Advance()
	var overload *error
	if err := a.ingester.CheckCapacity(); err != nil {
		overload = new(err)
	}
	a.overload.Store(overload)
	a.isSaturated.Store(a.ingester.IsSaturated())
}

func (a *admission) getRecentRefusal() error {
	if a.Clock.Elapsed()-a.refusedAt < refusalMemory {
		return a.lastRefusal
	}
	return nil
}

func (a *admission) IsStateLoaded() bool { return a.pipeline != nil }

// GetLimits needs a pipeline, which a node that is ready has.
func (a *admission) GetLimits() ingest.Limits {
	return ingest.Limits{
		Disk: a.disk.getCellLevel(), IsDiskNearReserve: a.disk.isCellNearReserve(), ClusterCount: a.options.MaxClusters,
		LedgerBytes: a.pipeline.GetState().Config.Limits.GetLedgerBytes(), TotalLedgerBytes: a.options.getTotalLedgerBytes(),
		IncidentBytes: a.getExcessIncidentBytes(), CopyBytes: a.getExcessCopyBytes(), HasOwnRules: len(a.pipeline.GetState().Config.OwnRules) > 0,
	}
}

// getExcessIncidentBytes returns the memory that incidents take beyond their own sixteenth of the process's.
func (a *admission) getExcessIncidentBytes() int64 {
	if tracker, isTracker := a.options.StateMachines[incident.MachineName].(*incident.Tracker); isTracker {
		return max(tracker.GetByteCount()-a.options.getIncidentBytes(), 0)
	}
	return 0
}

// GetFeatureVersion needs a pipeline too.
func (a *admission) GetFeatureVersion(name string) uint64 {
	return a.pipeline.GetLogState(a.options.Routing.SelectShard(name)).GetFeatureVersion()
}

func (a *admission) GetLoad() ingest.Load {
	if a.pipeline == nil {
		return ingest.Load{}
	}
	return a.pipeline.GetLoad()
}

func (a *admission) GetClusterLoad(name string) ingest.ClusterLoad {
	if a.pipeline == nil {
		return ingest.ClusterLoad{}
	}
	return a.pipeline.GetClusterLoad(name)
}
