package evaluator

import (
	"errors"
	"math"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
)

// A Recording evaluates up to recordingCutCount cuts at once, each large enough to amortize its scheduling cost.
const (
	recordingCutActionCount = 1 << 13
	recordingCutCount       = 4
)

// ErrOutOfOrder reports that the results of a Recording so far depend on the input order. The caller discards them,
// and adds the whole input to a new Recording with RecordingOptions.Unordered.
var ErrOutOfOrder = errors.New("an action arrived after the chain had passed its version")

// RecordingOptions configures a Recording.
type RecordingOptions struct {
	Options
	Config *config.Evaluation
	// Now is the time by which exceptions expire.
	Now time.Time
	// Unordered makes every action wait, spilled, until Finish. ErrOutOfOrder cannot occur then.
	Unordered bool
}

// Recording evaluates finite input, with verdicts that do not depend on its order.
//
// It evaluates each action as soon as the chain reaches it. That is wrong only if later input has a version that
// the chain has skipped by then, which it reports as ErrOutOfOrder.
// Only Add, Finish and Close may be called until Finish has returned.
type Recording struct {
	*Evaluator
	options RecordingOptions
	handle  func(*Result) error

	batches     [][]action.Action
	actionCount int
}

// NewRecording returns a recording that passes each result to handle. The caller must call Close.
func NewRecording(options RecordingOptions, handle func(*Result) error) (*Recording, error) {
	e, err := Open("", options.Options)
	if err != nil {
		return nil, err
	}
	e.position.Config, e.position.SnapshotBarrier, e.isDeferred = options.Config, math.MaxUint64, options.Unordered
	return &Recording{Evaluator: e, options: options, handle: handle}, nil
}

// Add adds the next batch of input, whose memory the caller must not reuse.
func (r *Recording) Add(batch []action.Action) error {
	r.batches = append(r.batches, batch)
	if r.actionCount += len(batch); r.actionCount < min(recordingCutActionCount, r.Evaluator.options.SpillThreshold) {
		return nil
	}
	_, err := r.applyBatches(recordingCutCount - 1)
	return err
}

// Finish ends the input, declares every open gap lost, and gives every remaining action its verdict.
func (r *Recording) Finish() error {
	if err := r.waitForStartedCuts(); err != nil {
		return err
	}
	r.isInputEnded, r.isDeferred = true, false
	r.scheduleAll()
	for {
		if needsCut, err := r.applyBatches(0); err != nil || !needsCut {
			return err
		}
	}
}

// applyBatches starts a cut, and finishes all but the newest maxUnfinishedCount cuts.
func (r *Recording) applyBatches(maxUnfinishedCount int) (needsCut bool, err error) {
	err = r.startCut(Cut{Number: r.CutNumber() + 1, Time: r.options.Now, Batches: r.batches})
	r.batches, r.actionCount = nil, 0
	for err == nil && len(r.started) > maxUnfinishedCount {
		var result *Result
		if result, err = r.finishCut(); err != nil {
			return false, err
		}
		if r.hasLateArrival {
			return false, ErrOutOfOrder
		}
		needsCut, err = result.NeedsCut, r.handle(result)
	}
	return needsCut, err
}
