package ledger

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/owner"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/ownrules"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/settings"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/tenant"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/trackers"
)

// Defaults and limits of Options. journal/ledger-sharding.md has the measurements behind them.
const (
	DefaultShards            = 4
	MaxShards                = 256
	defaultParallelBatchSize = 8192
	// eagerParallelBatchSize applies instead after SetEagerParallelism, unless it is larger.
	eagerParallelBatchSize = 1024
)

// Options tunes a Ledger. No option changes its output.
type Options struct {
	// Shards is the number of tenant ledgers and of counter owners, at most MaxShards. 0 selects DefaultShards.
	Shards int
	// ParallelBatchSize is the smallest batch whose shards run in parallel, beside the router. 0 selects the default.
	ParallelBatchSize int
	// ReportUncheckedAlert, unless it is nil, is called for each action that Output.Unchecked omits only because it has an alert.
	ReportUncheckedAlert func(cluster string, version int64) `json:"-"`
}

// Ledger is the state of one cluster. Its methods must not be called concurrently, and none may be called after one has
// panicked, except Close. A panic in a shard is raised again in the caller.
type Ledger struct {
	// The padding keeps context, which the shards read, out of the cache lines that the pipeline writes.
	context  batch.Context
	_        cpu.CacheLinePad
	pipeline pipeline
	// parallelBatchSize is that of Options.
	parallelBatchSize int
	tracker           *report.Tracker
	trackers          *trackers.Set
	// ownRules is nil unless the settings have some.
	ownRules *ownrules.Set
	// limitBytes is that of SetLimit.
	limitBytes int64

	cluster  string
	version  int64
	coverage []action.CoverageGap
	// isAttached reports that an action has been applied, in this epoch or an earlier one.
	isAttached bool
	// isInherited reports that the contents are those of an earlier epoch, and this one has had no action.
	isInherited bool
	// needsRebuild is set from Load until the stages have evaluated their subjects, which needs the configuration.
	needsRebuild bool
	// releaseHeap gives up the ledger's hold on its heap. Each Frozen has another.
	releaseHeap func()
	// verifyAt is the number of allocations from which verifyHeap runs again.
	verifyAt int
}

// New returns the empty ledger of cluster, whose name may have an epoch suffix.
func New(cluster string, options Options) *Ledger {
	l := &Ledger{cluster: cluster}
	l.context.Heap = offheap.NewHeap()
	l.releaseHeap = holdHeap(l, l.context.Heap)
	l.context.Settings = settings.New(cluster, &config.Evaluation{}, 0, &l.context.Rules)
	p := &l.pipeline
	p.shardCount = min(max(cmp.Or(options.Shards, DefaultShards), 1), MaxShards)
	l.parallelBatchSize = cmp.Or(options.ParallelBatchSize, defaultParallelBatchSize)
	p.parallelBatchSize = l.parallelBatchSize
	p.clusterName = &l.cluster
	p.router = router.New(&l.context, p)
	l.trackers = p.router.GetTrackers()
	p.tenants = tenant.NewState(&l.context, p.router.GetDirectory(), p.shardCount)
	p.owners = owner.NewState(&l.context, p.router.GetDirectory(), p.tenants.GetRecords(), p.shardCount)
	l.tracker = report.NewTracker(&l.context, l.answerQuery)
	l.tracker.ReportUncheckedAlert = options.ReportUncheckedAlert
	return l
}

// SetEagerParallelism makes smaller batches run in parallel, which takes less time and half as much CPU time again.
func (l *Ledger) SetEagerParallelism(isEager bool) {
	l.pipeline.parallelBatchSize = l.parallelBatchSize
	if isEager {
		l.pipeline.parallelBatchSize = min(l.parallelBatchSize, eagerParallelBatchSize)
	}
}

// Configure sets the configuration of all later calls. A nil evaluation selects the defaults, and the caller must not
// modify another afterwards. The rules of later feature versions are off, unless featureVersion is 0.
// It returns the conditions that begin or end as a result.
func (l *Ledger) Configure(evaluation *config.Evaluation, featureVersion int) (output Output) {
	before := l.context.Settings
	l.context.Settings = settings.New(l.cluster, cmp.Or(evaluation, &config.Evaluation{}), featureVersion, &l.context.Rules)
	l.tracker.Grow()
	l.setCoverage(l.coverage)
	l.checkViews()
	if !l.needsRebuild && !before.HasSameLimits(&l.context.Settings.Limits) {
		l.rescan(batch.Rescan, &output)
	}
	if haveOwnRulesChanged := l.configureOwnRules(); haveOwnRulesChanged || l.needsRebuild || !before.HasSameGates(l.context.Settings) {
		l.rescan(batch.Rebuild, &output)
	}
	l.tracker.Review(CauseConfiguration, l.version, &output)
	l.forgetRemovedRules()
	l.finishCall(&output)
	return output
}

// Apply applies canonical, whole actions, given in version order, and keeps no reference to them. Exceptions expire by
// now, also if there are no actions.
func (l *Ledger) Apply(actions []*action.Action, now time.Time) (output Output) {
	l.advanceClock(now, &output)
	if len(actions) > 0 {
		l.grantListingBudget()
		work := workspacePool.Get().(*workspace)
		l.applyActions(work, actions, &output)
		workspacePool.Put(work) // not after a panic, which leaves its queues in use
	}
	l.finishCall(&output)
	return output
}

// ApplyParts is Apply for one snapshot or transaction in partCount parts. It calls readPart several times for each, and
// keeps only the last few. After an error from readPart, the ledger must not be used.
func (l *Ledger) ApplyParts(partCount int, readPart func(index int) (*action.Action, error), now time.Time) (output Output, err error) {
	source, err := newPartSource(partCount, readPart)
	if err != nil {
		return Output{}, err
	}
	l.advanceClock(now, &output)
	l.grantListingBudget()
	work := workspacePool.Get().(*workspace)
	l.dropInheritance(work, source.header, &output)
	if err := l.applyParts(work, source, &output); err != nil {
		return Output{}, err
	}
	workspacePool.Put(work)
	l.finishCall(&output)
	return output, nil
}

func (l *Ledger) advanceClock(now time.Time, output *Output) {
	l.checkViews()
	if l.needsRebuild {
		l.rescan(batch.Rebuild, output)
		l.tracker.Review(CauseConfiguration, l.version, output)
	}
	hasExpiry := l.context.Settings.HasExpiry(l.context.Now, now)
	l.context.Now = now
	if l.trackers.HasExpiredTimers() {
		l.expireTimers(output)
	}
	if hasExpiry {
		l.tracker.Review(CauseExceptionExpired, l.version, output)
	}
}

func (l *Ledger) applyActions(work *workspace, actions []*action.Action, output *Output) {
	l.dropInheritance(work, actions[0], output)
	for len(actions) > 0 {
		selected := l.selectBatch(actions)
		if changesCoverage(selected[0]) {
			l.applyWhole(work, selected[0], output)
		} else {
			l.startBatch(work, batch.Actions, selected, len(selected))
			selected = selected[:l.pipeline.routeActions(len(selected))]
			l.context.Actions = selected
			l.finishBatch(output)
		}
		actions = actions[len(selected):]
	}
}

// selectBatch returns the first actions, which pass through the stages together. The settings are constant during a
// batch, so an action that changes the coverage is one by itself.
func (l *Ledger) selectBatch(actions []*action.Action) []*action.Action {
	size := inlineChunkSize
	if l.pipeline.isParallel(len(actions)) {
		size = max(parallelChunkSize, l.pipeline.parallelBatchSize)
		// A remainder that is too small for a parallel batch joins this one.
		if !l.pipeline.isParallel(len(actions) - size) {
			size = len(actions)
		}
	}
	selected := actions[:min(len(actions), size)]
	if index := slices.IndexFunc(selected, changesCoverage); index >= 0 {
		return selected[:max(index, 1)]
	}
	return selected
}

func changesCoverage(a *action.Action) bool {
	switch body := a.Body.(type) {
	case *action.Snapshot, *action.PutCoverage:
		return true
	case *action.Transaction:
		return slices.ContainsFunc(body.Changes, func(change action.Body) bool {
			_, isCoverage := change.(*action.PutCoverage)
			return isCoverage
		})
	default:
		return false
	}
}

// startBatch attaches the stages to work, for about changeCount changes.
func (l *Ledger) startBatch(work *workspace, purpose batch.Purpose, actions []*action.Action, changeCount int) {
	l.context.Purpose = purpose
	l.context.Actions = actions
	if len(actions) > 0 {
		l.context.NewestVersion = actions[len(actions)-1].Version
	}
	l.pipeline.attach(work, changeCount)
}

// finishBatch applies what the router has queued, and appends the results of the batch to output.
func (l *Ledger) finishBatch(output *Output) {
	l.pipeline.Flush(batch.NoAction)
	l.tracker.Merge(l.pipeline.work.reporters, l.getHeader(), output)
	l.pipeline.owners.UpdateExamples()
	l.pipeline.reclaimRecords()
	l.pipeline.reclaimNames()
	l.pipeline.detach()
	l.reclaimHeap()
	if actions := l.context.Actions; len(actions) > 0 {
		l.version = actions[len(actions)-1].Version
		l.isAttached = true
	}
	l.context.Purpose = batch.Actions
	l.context.Actions = nil
	l.context.SnapshotSubjects, l.context.FormerQuotaTenants = nil, nil
}

func (l *Ledger) getHeader() report.Header {
	return report.Header{Cluster: l.cluster, Version: l.version, IsAttached: l.isAttached}
}

// StartEpoch makes the ledger that of cluster, a later epoch, whose versions start again. If its first action is a
// snapshot, that is applied to the present contents like any later one: the claims that it restates keep their frozen
// charges, and only what is new violates a rule. Any other first action finds the ledger empty.
func (l *Ledger) StartEpoch(cluster string) {
	l.cluster = cluster
	l.context.EpochBase += l.version
	l.version, l.context.NewestVersion = 0, 0
	l.isInherited = l.isAttached
}

// dropInheritance empties a ledger whose epoch starts with first, unless that is a snapshot.
func (l *Ledger) dropInheritance(work *workspace, first *action.Action, output *Output) {
	if l.isInherited && !first.IsSnapshot() {
		l.applyWhole(work, &action.Action{Version: first.Version, Time: first.Time, Body: &action.Snapshot{Parts: 1}}, output)
	}
	l.isInherited = false
}

// Version returns the version of the last applied action of the epoch, 0 if there is none.
func (l *Ledger) Version() int64 { return l.version }

// Coverage returns the coverage gaps that the source has stated, and the ledger's own. The caller must not modify them.
func (l *Ledger) Coverage() []action.CoverageGap {
	return append(slices.Clip(l.coverage), slices.Concat(l.trackers.ListGaps(), l.pipeline.owners.ListGaps(), l.ownRules.ListGaps())...)
}

// CountBytes returns the approximate size of the state in memory. It is a function of the contents alone, so it is the
// same on every node, and takes constant time.
func (l *Ledger) CountBytes() int64 {
	return l.pipeline.router.CountBytes() + l.pipeline.shardByteCount + l.tracker.CountBytes() + l.trackers.CountBytes() +
		l.ownRules.CountBytes()
}
