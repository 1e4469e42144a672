package evaluator

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/sourcegraph/conc"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/kv"
	"github.com/to-harbor/plimsoll/internal/ledger"
	"github.com/to-harbor/plimsoll/internal/sequence"
)

// cluster is one epoch of a cluster. Only one task uses it at a time.
type cluster struct {
	name string
	// chain is nil for good after a panic in it.
	chain *sequence.Chain
	// ledger is nil from a panic until the next snapshot.
	ledger *ledger.Ledger
	// config is the configuration that ledger has.
	config    *config.Evaluation
	isRetired bool
	isSealed  bool
	// reported is the state in the cluster's last result.
	reported ChainState

	// result belongs to the running task.
	result ClusterResult

	// Tasks do not use the other fields. The cluster is in Evaluator.scheduled until Evaluator.finishedCutCount
	// reaches scheduledThrough.
	scheduledThrough int
	// lastRemainder is that of the last finished cut.
	lastRemainder remainder
}

// outcome is what one cut decided in one cluster.
type outcome struct {
	result         ClusterResult
	isChanged      bool
	hasLateArrival bool
	remainder      remainder
}

// remainder is the work that a cut leaves in a cluster.
type remainder struct {
	isOverBudget   bool
	neededBarrier  uint64
	unspilledCount int
}

func compareClusterNames(a, b *cluster) int { return cmp.Compare(a.name, b.name) }

// scheduleByName schedules the cluster name, which it creates if necessary, unless the evaluator ignores its actions.
func (e *Evaluator) scheduleByName(name string) {
	if existing := e.clusters[name]; existing != nil && !existing.isSealed {
		e.schedule(existing)
	} else if baseName, _ := action.SplitEpoch(name); !e.position.Moves[baseName].Sealed && e.isSelected(name) {
		name = strings.Clone(name)
		e.StartCluster(name, ledger.New(name, e.options.Ledger))
	}
}

func (e *Evaluator) isSelected(name string) bool {
	baseName, _ := action.SplitEpoch(name)
	return e.options.OnlyName == "" || e.options.OnlyName == baseName
}

// StartCluster adds a cluster that the evaluator does not have. Its chain ends at the version of initial.
func (e *Evaluator) StartCluster(name string, initial *ledger.Ledger) {
	end := initial.Version()
	chain := sequence.New(name, e.store, sequence.State{End: end, Passed: end, HighestAction: end, Horizon: end})
	e.addCluster(&cluster{name: name, chain: chain, ledger: initial})
}

func (e *Evaluator) addCluster(c *cluster) {
	baseName, _ := action.SplitEpoch(c.name)
	e.clusters[c.name], e.epochs[baseName] = c, append(e.epochs[baseName], c)
	e.scheduleEpochs(baseName)
}

// scheduleEpochs schedules every epoch of baseName, and decides which are retired or sealed.
func (e *Evaluator) scheduleEpochs(baseName string) {
	newestEpoch := 0
	for _, c := range e.epochs[baseName] {
		_, epoch := action.SplitEpoch(c.name)
		newestEpoch = max(newestEpoch, epoch)
	}
	isConfiguredRetired := e.position.Config != nil && slices.Contains(e.position.Config.RetiredClusters, baseName)
	for _, c := range e.epochs[baseName] {
		_, epoch := action.SplitEpoch(c.name)
		c.isSealed = e.position.Moves[baseName].Sealed
		c.isRetired = c.isSealed || isConfiguredRetired || epoch < newestEpoch
		e.schedule(c)
	}
}

func (c *cluster) addArrival(arrival *action.Action) {
	isHeartbeat := arrival.IsHeartbeat()
	c.result.Heartbeat = c.result.Heartbeat || isHeartbeat
	if c.chain != nil {
		c.chain.Add(arrival)
	} else if !isHeartbeat {
		c.result.Unmatched = append(c.result.Unmatched, arrival.Version)
	}
}

func (e *Evaluator) runTask(t *task) error {
	c := t.cluster
	if err := e.evaluateCluster(t); err != nil {
		return fmt.Errorf("cut %d of cluster %s: %w", t.cut.Number, c.name, err)
	}
	t.isChanged = c.result.hasEvents() || c.result.State != c.reported
	t.result, c.reported, c.result = c.result, c.result.State, ClusterResult{}
	return nil
}

func (e *Evaluator) evaluateCluster(t *task) (err error) {
	c := t.cluster
	c.result.Cluster = c.name
	if c.isSealed {
		c.result.State = ChainState{End: c.reported.End, Highest: c.reported.Highest, Retired: true}
		return nil
	}
	for _, run := range t.arrivals {
		for index := range run {
			c.addArrival(&run[index])
		}
	}
	if c.chain != nil && e.recoverPanic(c, func() { err = e.advanceChain(t) }) != nil {
		c.result.Unmatched, c.chain, c.ledger = append(c.result.Unmatched, c.chain.SalvageVersions()...), nil, nil
		t.remainder, err = remainder{}, e.store.DeletePrefixes(kv.OwnerPrefix(c.name))
	}
	if c.chain == nil {
		c.reportWithoutChain()
		return err
	}
	if err == nil && t.cut.spillsAged {
		err = c.chain.SpillAged()
	}
	t.remainder.unspilledCount = c.chain.CountUnspilled()
	return err
}

func (e *Evaluator) advanceChain(t *task) error {
	c, now := t.cluster, t.cut.Time
	output, err := c.chain.Advance(e.newStep(t))
	if err != nil {
		return err
	}
	t.remainder = remainder{isOverBudget: output.Stop == sequence.StopBudget, neededBarrier: output.NeedsBarrier}
	t.hasLateArrival = output.HasLateArrival
	c.result.Unchecked, c.result.Unmatched = output.Unchecked, output.Unmatched
	c.result.LostWindows, c.result.Faults = output.LostWindows, output.Faults
	if len(output.Ready) >= minParallelDigestCount {
		var history conc.WaitGroup
		history.Go(func() { err = c.chain.RecordHistory() })
		e.judgeActions(c, output.Ready, now)
		history.Wait()
	} else {
		e.judgeActions(c, output.Ready, now)
		err = c.chain.RecordHistory()
	}
	c.result.State = ChainState{
		End: c.chain.End(), Highest: c.chain.Highest(), Gap: output.Stop == sequence.StopGap, TimeoutCount: c.chain.TimeoutCount(),
		NeedsSnapshot: c.chain.NeedsSnapshot() || c.ledger == nil, Failed: c.ledger == nil, Retired: c.isRetired,
	}
	return err
}

func (e *Evaluator) newStep(t *task) sequence.Step {
	c, cut := t.cluster, t.cut
	step := sequence.Step{Cut: cut.Number, SnapshotBarrier: cut.SnapshotBarrier, IsInputEnded: e.isInputEnded, IsSourceGone: c.isRetired || e.isInputEnded}
	if !e.isDeferred {
		step.Budget = e.options.Budget + t.arrivalCount
	}
	for _, gap := range cut.DeclareLost {
		if gap.Cluster == c.name {
			step.TimedOut = append(step.TimedOut, sequence.GapPeriod{ChainEnd: gap.ChainEnd, TimeoutCount: gap.TimeoutCount})
		}
	}
	return step
}

// reportWithoutChain leaves it to the verdict store to give each new action the verdict unchecked.
func (c *cluster) reportWithoutChain() {
	slices.Sort(c.result.Unmatched)
	c.result.Unmatched = slices.Compact(c.result.Unmatched)
	c.result.State = ChainState{
		End: max(c.reported.End, c.result.getLastEvaluated()), Highest: c.reported.Highest,
		NeedsSnapshot: true, Failed: true, Retired: c.isRetired,
	}
	if count := len(c.result.Unmatched); count > 0 {
		c.result.State.Highest = max(c.reported.Highest, c.result.Unmatched[count-1])
	}
}

// judgeActions applies actions to the ledger, in runs that each start at a snapshot, so that a panic costs only the
// verdicts up to the next snapshot.
func (e *Evaluator) judgeActions(c *cluster, actions []*action.Action, now time.Time) {
	for {
		runLength := min(1, len(actions))
		for runLength < len(actions) && !actions[runLength].IsSnapshot() {
			runLength++
		}
		e.judgeRun(c, actions[:runLength], now)
		if actions = actions[runLength:]; len(actions) == 0 {
			return
		}
	}
}

func (e *Evaluator) judgeRun(c *cluster, actions []*action.Action, now time.Time) {
	startsWithSnapshot := len(actions) > 0 && actions[0].IsSnapshot()
	if c.ledger == nil && startsWithSnapshot {
		c.ledger, c.config = ledger.New(c.name, e.options.Ledger), nil
	}
	if c.ledger == nil || e.recoverPanic(c, func() { e.applyToLedger(c, actions, now) }) != nil {
		c.ledger, c.result.Unchecked = nil, appendVersions(c.result.Unchecked, actions)
		slices.Sort(c.result.Unchecked)
		return
	}
	c.result.Evaluated = appendVersions(c.result.Evaluated, actions)
	if startsWithSnapshot {
		c.result.SnapshotApplied, c.result.Coverage = true, c.ledger.Coverage()
	}
}

func (e *Evaluator) applyToLedger(c *cluster, actions []*action.Action, now time.Time) {
	e.configureLedger(c)
	if len(actions) > 0 {
		c.result.Alerts = append(c.result.Alerts, e.options.ApplyActions(c.ledger, actions, now)...)
	}
}

func (e *Evaluator) configureLedger(c *cluster) {
	if c.config != e.position.Config {
		c.config = e.position.Config
		c.ledger.Configure(c.config)
	}
}

func appendVersions(versions []int64, actions []*action.Action) []int64 {
	versions = slices.Grow(versions, len(actions))
	for _, ready := range actions {
		versions = append(versions, ready.Version)
	}
	return versions
}

// recoverPanic runs operation, and logs and returns its panic as an error. Every node evaluates the same input, so
// an unrecovered panic would stop the whole cell.
func (e *Evaluator) recoverPanic(c *cluster, operation func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("evaluation of cluster %s panicked: %v", c.name, cause)
			e.options.Logger.Error("evaluation panicked", "cluster", c.name, "checked_version", c.reported.End, "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	operation()
	return nil
}
