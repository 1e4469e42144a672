package cluster

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sourcegraph/conc"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/chain"
)

// minParallelDigestCount is the number of digests that amortizes the cost of a goroutine of their own.
const minParallelDigestCount = 1024

// epoch is the chain of one epoch of a cluster. Its JSON form is in the cluster's file.
type epoch struct {
	// Name has the epoch suffix.
	Name string `json:"name"`
	// IsDraining says that the chain has work left. It implies that chain is not nil.
	IsDraining bool `json:"is_draining,omitempty"`
	// The next three fields are from the last advance of the chain.
	WasPaused            bool `json:"was_paused,omitempty"`
	HasGap               bool `json:"has_gap,omitempty"`
	HasOversizedAssembly bool `json:"has_oversized_assembly,omitempty"`
	// IsNamed says that the last started input has an arrival or a timeout of this epoch.
	IsNamed bool `json:"is_named,omitempty"`
	// IndirectProgress is as in ChainState. It is 0 unless HasGap is set.
	IndirectProgress int64               `json:"indirect_progress,omitempty"`
	Heartbeats       heartbeatFilter     `json:"heartbeats,omitzero"`
	Coverage         coverageHistory     `json:"coverage,omitzero"`
	DisabledRules    DisabledRuleHistory `json:"disabled_rules,omitempty"`
	// SupersededCount is as in ChainState.
	SupersededCount int64 `json:"superseded_count,omitempty"`
	// RestartCount counts the panics in the chain. The last one has lost the versions up to RestartVersion.
	RestartCount   int   `json:"restart_count,omitempty"`
	RestartVersion int64 `json:"restart_version,omitempty"`
	// Reported is the state in the epoch's last result.
	Reported ChainState `json:"reported"`

	// chain is nil for good if an earlier release has abandoned it after a panic.
	chain *chain.Chain
	// timedOut is for the next advance of the chain, which is in the same step.
	timedOut *chain.GapPeriod
	pinned   pinnedInput
}

// addGroup passes group to the chain of its epoch. heartbeatTime is as in Batch.
func (c *Cluster) addGroup(group *Group, heartbeatTime int64, outcome *Outcome) {
	// The actions of a deleted epoch were admitted before the deletion, and are deleted with the others.
	if _, number := action.SplitEpoch(group.Cluster); number <= c.DeletedEpoch || len(group.arrivals) == 0 {
		return
	}
	e := c.ensureEpoch(group.Cluster)
	if c.Identity == "" {
		c.Identity = strings.Clone(group.identity)
	}
	if c.hasFeature(feature.ConfirmedHeartbeats) {
		e.Heartbeats.recordInput(c.state.Clock.UnixMilli(), heartbeatTime, e.Reported.Highest)
	}
	e.Heartbeats.sampleEnd(c.state.Clock.UnixMilli(), e.Reported.End)
	hasValidHeartbeat := group.hasHeartbeat && e.Heartbeats.acceptGroup(group, heartbeatTime)
	// A reported heartbeat lets the status read current, which a superseded epoch must not: it evaluates nothing.
	if hasValidHeartbeat && !c.isSuperseded(e) {
		decided := outcome.ensureEpoch(e.Name)
		decided.Heartbeat, decided.HeartbeatTime = true, max(decided.HeartbeatTime, heartbeatTime)
	}
	if e.chain != nil {
		e.chain.AddBatch(group.arrivals, !hasValidHeartbeat)
		if group.hasHeartbeat && c.hasFeature(feature.LateHeartbeatCheck) {
			e.chain.AddLateHeartbeats(group.arrivals)
		}
		e.IsDraining = true
		e.IsNamed = true
		e.pinned.groups = append(e.pinned.groups, pinnedGroup{group.Memory, group.highestVersion})
		return
	}
	for _, arrival := range group.arrivals {
		if added := arrival.GetAction(); !added.IsHeartbeat() {
			unmatched := &outcome.ensureEpoch(e.Name).Unmatched
			if index, found := slices.BinarySearch(*unmatched, added.Version); !found {
				*unmatched = slices.Insert(*unmatched, index, added.Version)
			}
		}
	}
}

// advanceEpoch runs the share of e in a step. If isDeferred, its arrivals only start to wait.
func (c *Cluster) advanceEpoch(e *epoch, outcome *Outcome, isDeferred bool) (err error) {
	decided := EpochOutcome{Cluster: e.Name}
	start, supersededCount := e.chain.GetProgress(), e.SupersededCount
	if c.recoverPanic(e.Name, func() { err = c.advanceChain(e, &decided, isDeferred) }) != nil {
		e.SupersededCount = supersededCount
		c.restartChain(e, start, &decided)
	}
	if decided.hasEvents() {
		outcome.ensureEpoch(e.Name).take(&decided)
	}
	return err
}

func (c *Cluster) advanceChain(e *epoch, decided *EpochOutcome, isDeferred bool) (err error) {
	var output chain.Output
	if isDeferred {
		output, err = e.chain.Admit()
	} else {
		step := c.buildChainStep(e)
		before := e.getGapPeriod()
		output, err = e.chain.Advance(step)
		if c.isSuperseded(e) {
			e.SupersededCount += e.chain.End() - before.ChainEnd
		}
		e.WasPaused = step.IsPaused
		e.IsDraining = output.Stop == chain.StopBudget
		e.updateGap(before, output.Stop)
		e.HasOversizedAssembly = output.HasOversizedAssembly
	}
	if err != nil {
		return err
	}
	e.timedOut = nil
	c.hasLateArrival = c.hasLateArrival || output.HasLateArrival
	decided.Unchecked = output.Unchecked
	decided.Unmatched = output.Unmatched
	decided.LostWindows = output.LostWindows
	decided.Faults = output.Faults
	if err := c.evaluateAndRecord(e, &output, decided); err != nil {
		return err
	}
	e.chain.ReleaseOutput()
	e.pinned.releaseThrough(e.chain.Passed())
	spillBytes := cmp.Or(c.resources.SpillBytes, c.options.SpillBytes)
	if e.pinned.byteCount+e.chain.MeasureLoadedBytes() > spillBytes {
		e.chain.UnloadBlocks()
	}
	if e.chain.CountUnspilled() == 0 || e.pinned.byteCount > spillBytes && (isDeferred || !e.IsDraining) {
		if err := e.chain.Spill(); err != nil {
			return err
		}
		e.pinned.releaseAll()
	}
	c.garbage.add(e.chain.TakeGarbage()...)
	return nil
}

func (e *epoch) getGapPeriod() chain.GapPeriod {
	return chain.GapPeriod{ChainEnd: e.chain.End(), TimeoutCount: e.chain.TimeoutCount()}
}

// updateGap follows an advance of the chain from the period before. Only input that names the epoch restarts its gap
// timer, so that every action has its verdict two timeouts after its own source has stopped. Nor does
// progress restart it while the source's heartbeats say that the chain will not reach its highest version.
func (e *epoch) updateGap(before chain.GapPeriod, stop chain.Stop) {
	if e.HasGap && (!e.IsNamed || e.chain.IsHighestRetracted()) && stop != chain.StopDrained {
		e.IndirectProgress += e.chain.End() - before.ChainEnd
		return
	}
	e.HasGap = stop == chain.StopGap
	if !e.HasGap || e.getGapPeriod() != before {
		e.IndirectProgress = 0
	}
}

// addTimeout passes timeout to the next advance of the chain, which ignores it unless it is current.
func (e *epoch) addTimeout(timeout *GapTimeout) {
	e.timedOut = &chain.GapPeriod{ChainEnd: timeout.ChainEnd, TimeoutCount: timeout.TimeoutCount}
	if end := e.chain.End(); end-e.IndirectProgress <= timeout.ChainEnd && timeout.ChainEnd <= end {
		e.timedOut.ChainEnd = end
	}
	e.IsDraining = true
	e.IsNamed = true
}

func (c *Cluster) buildChainStep(e *epoch) chain.Step {
	step := chain.Step{
		MaxActionCount: c.options.StepActionCount, MaxBytes: c.options.StepBytes, TimedOut: e.timedOut,
		IsInputEnded: c.isInputEnded, IsSourceGone: c.isInputEnded || c.isRetired(e), RetractsLoneAction: c.hasFeature(feature.LoneStrays),
	}
	if !c.isSuperseded(e) {
		step.IsPaused = c.isLedgerOverLimit()
		step.Guard = c.newSizeGuard()
	}
	return step
}

// scheduleLimitedEpochs schedules the epochs for which a step has changed the effect of the size limit. Each chain is
// thus at rest between inputs, so that a timeout finds it at its gap.
func (c *Cluster) scheduleLimitedEpochs() {
	isOverLimit := c.isLedgerOverLimit()
	for _, e := range c.epochs {
		if e.chain != nil && (isOverLimit || e.WasPaused || e.HasOversizedAssembly) {
			step := c.buildChainStep(e)
			e.IsDraining = e.IsDraining || e.WasPaused != step.IsPaused || e.HasOversizedAssembly && step.Guard == nil
		}
	}
}

func (c *Cluster) evaluateAndRecord(e *epoch, output *chain.Output, decided *EpochOutcome) error {
	versions := e.chain.ListReadyVersions()
	if len(output.Ready) < minParallelDigestCount || !c.resources.IsParallel {
		return cmp.Or(c.evaluate(e, output, versions, decided), e.chain.RecordHistory())
	}
	var historyErr error
	var history conc.WaitGroup
	history.Go(func() { historyErr = e.chain.RecordHistory() })
	err := c.evaluate(e, output, versions, decided)
	history.Wait()
	return cmp.Or(err, historyErr)
}

// restartChain replaces the chain of e, which has panicked in a step that began at start. The verdict store gives the
// verdict unchecked to each of its actions that has none.
func (c *Cluster) restartChain(e *epoch, start chain.Progress, decided *EpochOutcome) {
	decided.Unmatched = append(decided.Unmatched, e.chain.SalvageVersions()...)
	slices.Sort(decided.Unmatched)
	decided.Unmatched = slices.Compact(decided.Unmatched)
	start.End = max(start.End, getLastVersion(decided.Evaluated))
	for _, window := range decided.LostWindows {
		start.Decided = max(start.Decided, window.To)
	}
	state, lostWindows := e.chain.BuildReplacement(start)
	decided.LostWindows = append(decided.LostWindows, lostWindows...)
	// The old keys are deleted only after the next durable file, so the new chain has another owner.
	c.garbage.add(kv.NewPrefixSpan(kv.OwnerPrefix(c.getKeySpace().getOwner(e))))
	*e = epoch{
		Name: e.Name, Reported: e.Reported, Heartbeats: e.Heartbeats, Coverage: e.Coverage, DisabledRules: e.DisabledRules, SupersededCount: e.SupersededCount,
		RestartCount: e.RestartCount + 1, RestartVersion: state.Passed,
	}
	e.chain = chain.New(c.getKeySpace().getOwner(e), c.options.Blocks.store, state)
}

// getChainState returns the state of e after the step that decided outcome.
func (c *Cluster) getChainState(e *epoch, outcome *Outcome) ChainState {
	if c.state.Ownership.IsFenced {
		return ChainState{End: e.Reported.End, Highest: e.Reported.Highest, Retired: true}
	}
	if e.chain == nil {
		return c.getAbandonedState(e, outcome)
	}
	hasFailedLedger := !c.hasCurrentLedger() && c.LedgerEpoch == e.Name
	return ChainState{
		End: e.chain.End(), Highest: e.chain.Highest(), Gap: e.HasGap, TimeoutCount: e.chain.TimeoutCount(), IndirectProgress: e.IndirectProgress,
		NeedsSnapshot: e.chain.NeedsSnapshot() || hasFailedLedger, Failed: hasFailedLedger || e.chain.End() < e.RestartVersion, SupersededCount: e.SupersededCount,
		OverLimit: !c.isSuperseded(e) && (e.HasOversizedAssembly || c.isLedgerOverLimit()), Retired: c.isRetired(e),
	}
}

func (c *Cluster) getAbandonedState(e *epoch, outcome *Outcome) ChainState {
	state := ChainState{End: e.Reported.End, Highest: e.Reported.Highest, NeedsSnapshot: true, Failed: true, Retired: c.isRetired(e)}
	for index := range outcome.Epochs {
		if decided := &outcome.Epochs[index]; decided.Cluster == e.Name {
			state.End = max(state.End, getLastVersion(decided.Evaluated))
			state.Highest = max(state.Highest, state.End, getLastVersion(decided.Unmatched))
		}
	}
	return state
}

func getLastVersion(versions []int64) int64 {
	if len(versions) == 0 {
		return 0
	}
	return versions[len(versions)-1]
}
