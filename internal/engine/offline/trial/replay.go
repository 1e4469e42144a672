package trial

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// Replay is Compare for a cluster that is being replayed, in one pass. From the start of the window on, a copy of the
// cluster's ledger evaluates the same work under the candidate.
type Replay struct {
	*comparison
	since time.Time
	// recorder decides what was checked, as in a report.
	recorder *intervals.Recorder
	// copied is nil before the window. original is the ledger that it follows, in the epoch comparison.cluster.
	copied, original  *ledger.Ledger
	featureVersion    uint64
	newUncheckedCount int
	// failure is kept from the cluster, which would take it for one of its own.
	failure error

	// Result is nil until Finish, and for a cluster without a ledger.
	Result *Result
	// ActionCount counts the actions of the window.
	ActionCount int
	// HasMoved is set by Finish if the cluster has spent a part of the window in a move, and so maybe in another cell.
	HasMoved bool
}

// NewReplay returns the observer of the cluster name, for the window from since until until.
func NewReplay(name string, candidate *config.Evaluation, since, until time.Time) *Replay {
	query := intervals.Query{UsageQuery: api.UsageQuery{Since: since, Until: until}}
	return &Replay{comparison: newComparison(candidate), since: since, recorder: intervals.NewRecorder(name, query, nil)}
}

// ObserveInput precedes an input of the time at.
func (r *Replay) ObserveInput(machine *cluster.Cluster, at time.Time) error {
	return r.recorder.ObserveInput(machine, at)
}

// followLedger makes r.copied the counterpart of original, which has configure.
func (r *Replay) followLedger(original *ledger.Ledger, epoch string, configure *cluster.Configure) (err error) {
	if r.copied == nil || r.original != original || r.cluster != epoch {
		r.Close()
		var encoded bytes.Buffer
		if _, err := original.Freeze().WriteTo(&encoded); err != nil {
			return err
		}
		if r.copied, err = ledger.Load(&encoded, epoch, ledger.Options{}); err != nil {
			return err
		}
		r.original, r.cluster = original, epoch
	} else if r.featureVersion == configure.FeatureVersion {
		return nil
	}
	r.featureVersion = configure.FeatureVersion
	(&cluster.Configure{Evaluation: r.candidate, FeatureVersion: r.featureVersion}).ApplyTo(r.copied)
	return nil
}

func getEvaluation(configure *cluster.Configure) *config.Evaluation {
	return cmp.Or(configure.Evaluation, &config.Evaluation{})
}

// ApplyWork implements cluster.Options.ApplyWork.
func (r *Replay) ApplyWork(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
	if work.Now.Before(r.since) || r.failure != nil {
		return r.recorder.ApplyWork(work, target)
	}
	var changed ledger.Output
	changed, r.failure = r.applyToCopy(work, target)
	output, err := r.recorder.ApplyWork(work, target)
	for index := range output.Alerts {
		visitAlert(&output.Alerts[index], r.addItemInForce)
	}
	for index := range changed.Alerts {
		visitAlert(&changed.Alerts[index], func(raised item, description string) {
			r.addCandidateItem(raised, description, getEvaluation(work.Configure))
		})
	}
	r.countRemoved()
	r.newUncheckedCount += len(changed.Unchecked) - len(output.Unchecked)
	r.ActionCount += max(1, len(work.Actions))
	return output, err
}

func (r *Replay) applyToCopy(work *cluster.Work, target *ledger.Ledger) (output ledger.Output, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the evaluation of cluster %s under the candidate panicked: %v", work.Cluster, cause)
		}
	}()
	if err := r.followLedger(target, work.Cluster, work.Configure); err != nil {
		return output, err
	}
	return work.ApplyTo(r.copied)
}

// ObserveOutcome takes the outcome of an input of the time at.
func (r *Replay) ObserveOutcome(outcome *cluster.Outcome, at time.Time) error {
	return cmp.Or(r.recorder.ObserveOutcome(outcome, at), r.failure)
}

// Finish compares the findings of final, sets Result, and closes r.
func (r *Replay) Finish(final *cluster.Cluster) (err error) {
	defer r.Close()
	state, freezeErr := final.FreezeLedger()
	if freezeErr == nil {
		state.Ledger.Discard()
		freezeErr = final.ReadLedger(func(epoch string, original *ledger.Ledger) {
			if err = r.followLedger(original, epoch, state.Configure); err != nil {
				return
			}
			// Exceptions expire by this time.
			original.Apply(nil, state.Now)
			r.copied.Apply(nil, state.Now)
			visitFindings(original, r.addItemInForce)
			visitFindings(r.copied, func(raised item, description string) {
				r.addCandidateItem(raised, description, getEvaluation(state.Configure))
			})
		})
	}
	err = cmp.Or(err, r.recorder.Finish(final))
	var untested []string
	for _, gap := range r.recorder.GetSummary().BuildReport().Gaps {
		r.HasMoved = r.HasMoved || gap.Reason == api.GapMoved
		// The actions of a delay that has ended, and those of a silence, are evaluated when they arrive.
		if gap.Reason == api.GapLostWindow || gap.Reason == api.GapNeedsSnapshot || gap.Reason == api.GapDelayed && gap.Until.IsZero() {
			untested = append(untested, fmt.Sprintf("Cluster %s is not tested in its gap %s.", gap.Cluster, gap.Reason))
		}
	}
	// A cluster that was deleted or has moved away has no ledger, and so no findings.
	if freezeErr == nil || r.ActionCount > 0 {
		r.Result = new(r.buildResult(r.newUncheckedCount))
		r.Result.Untested = slices.Compact(untested)
	}
	return err
}

// Close releases the copy of the ledger.
func (r *Replay) Close() {
	if r.copied != nil {
		r.copied.Close()
		r.copied = nil
	}
}
