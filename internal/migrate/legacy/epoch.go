package legacy

import (
	"runtime/debug"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/migrate/legacy/chain"
)

// Epoch is one epoch of a cluster.
type Epoch struct {
	Name string
	// Chain is nil after a panic in it, and after the cluster has moved away.
	Chain *chain.Chain
	// Ledger is nil from a panic until the next snapshot.
	Ledger *ledger.Ledger
	// Reported is the state in the epoch's last result.
	Reported ChainState

	// isConfigured says that Ledger has the current configuration.
	isConfigured bool
	isRetired    bool
	isSealed     bool
	cutInput
}

// cutInput belongs to the cut that is being evaluated.
type cutInput struct {
	arrivalCount int
	timedOut     []chain.GapPeriod
	result       ClusterResult
}

func (e *Epoch) addArrival(arrival *action.Action) {
	e.arrivalCount++
	e.result.Heartbeat = e.result.Heartbeat || arrival.IsHeartbeat()
	if e.Chain != nil {
		e.Chain.Add(arrival)
	} else if !arrival.IsHeartbeat() {
		e.result.Unmatched = append(e.result.Unmatched, arrival.Version)
	}
}

// advance evaluates the current cut, and fills in e.result.
func (e *Epoch) advance(evaluator *Evaluator, now time.Time) (chain.Output, error) {
	result := &e.result
	result.Cluster = e.Name
	switch {
	case e.isSealed:
		result.State = ChainState{End: e.Reported.End, Highest: e.Reported.Highest, Retired: true}
		return chain.Output{}, nil
	case e.Chain == nil:
		slices.Sort(result.Unmatched)
		result.Unmatched = slices.Compact(result.Unmatched)
		highest := slices.Max(append([]int64{e.Reported.Highest}, result.Unmatched...))
		result.State = ChainState{End: e.Reported.End, Highest: highest, NeedsSnapshot: true, Failed: true, Retired: e.isRetired}
		return chain.Output{}, nil
	}
	output, err := e.Chain.Advance(chain.Step{
		Budget: cutBudget + e.arrivalCount, Cut: evaluator.Cut, SnapshotBarrier: evaluator.SnapshotBarrier,
		TimedOut: e.timedOut, IsSourceGone: e.isRetired, Ledger: &ledgerRun{e, evaluator, now},
	})
	result.Unchecked = append(result.Unchecked, output.Unchecked...)
	slices.Sort(result.Unchecked)
	result.Unmatched = output.Unmatched
	result.LostWindows = output.LostWindows
	result.Faults = output.Faults
	result.State = ChainState{
		End: e.Chain.End(), Highest: e.Chain.Highest(), Gap: output.Stop == chain.StopGap, TimeoutCount: e.Chain.TimeoutCount(),
		NeedsSnapshot: e.Chain.NeedsSnapshot() || e.Ledger == nil, Failed: e.Ledger == nil, Retired: e.isRetired,
	}
	return output, err
}

// ledgerRun implements chain.Ledger for one cut.
type ledgerRun struct {
	*Epoch
	evaluator *Evaluator
	now       time.Time
}

func (r *ledgerRun) ApplyActions(actions []*action.Action) {
	versions := make([]int64, len(actions))
	for index, applied := range actions {
		versions[index] = applied.Version
	}
	r.evaluate(versions, func() []api.Alert { return r.Ledger.Apply(actions, r.now).Alerts })
}

func (r *ledgerRun) ApplySnapshot(version int64, partCount int, readPart func(int) (*action.Action, error)) (err error) {
	if r.Ledger == nil {
		r.Ledger = ledger.New(r.Name, r.evaluator.ledgerOptions)
		r.isConfigured = false
	}
	r.evaluate([]int64{version}, func() []api.Alert {
		var output ledger.Output
		output, err = r.Ledger.ApplyParts(partCount, readPart, r.now)
		return output.Alerts
	})
	if r.Ledger != nil {
		r.result.SnapshotApplied = true
		r.result.Coverage = r.Ledger.Coverage()
	}
	return err
}

// evaluate gives versions their verdicts. A panic of apply costs the ledger, because it would stop every node.
func (r *ledgerRun) evaluate(versions []int64, apply func() []api.Alert) {
	defer func() {
		if cause := recover(); cause != nil {
			r.evaluator.logger.Error("evaluation panicked", "cluster", r.Name, "cause", cause, "stack", string(debug.Stack()))
			r.Ledger = nil
		}
		if r.Ledger == nil {
			r.result.Unchecked = append(r.result.Unchecked, versions...)
		}
	}()
	if r.Ledger == nil {
		return
	}
	if !r.isConfigured {
		r.isConfigured = true
		r.Ledger.Configure(r.evaluator.Config, FeatureVersion)
	}
	r.result.Alerts = append(r.result.Alerts, apply()...)
	r.result.Evaluated = append(r.result.Evaluated, versions...)
}
