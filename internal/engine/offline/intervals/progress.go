// Package intervals answers questions about past ledgers by observing the replay of a cluster, or from the stored results
// of such replays. The evaluation in a cell does not know of it. journal/history.md has the design.
//
// The time of an action is that of the log entry whose steps evaluated it: the cell's time at which it had received the
// action and all its predecessors.
package intervals

import (
	"errors"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// minReportedDelay keeps the reordering of requests from reading as a gap.
const minReportedDelay = 5 * time.Second

// ErrComplete ends a replay whose observer needs no further input.
var ErrComplete = errors.New("the answer is complete")

// progress follows the time of a replay, and the periods in which its ledger may have lacked changes.
type progress struct {
	// now is the highest time of an input. It is zero during the work that a checkpoint's file had left.
	now time.Time
	// evaluatedAt is the time of the last evaluation.
	evaluatedAt time.Time
	// epoch is that of the ledger, and state is the state of its chain.
	epoch    string
	state    cluster.ChainState
	isFenced bool
	gaps     []api.HistoryGap
	// hasOpenGap says that the last element of gaps has not ended.
	hasOpenGap bool
}

func (p *progress) advanceClock(at time.Time) {
	if at.After(p.now) {
		p.now = at.UTC()
	}
}

func (p *progress) getChainEnd() ChainEnd {
	return ChainEnd{Epoch: p.epoch, Version: p.state.End, EvaluatedAt: p.evaluatedAt}
}

func (p *progress) observeWork(work *cluster.Work) { p.epoch, p.evaluatedAt = work.Cluster, p.now }

// observeOutcome takes the epochs of outcome from the ledger's on. An earlier one evaluates nothing any more.
func (p *progress) observeOutcome(outcome *cluster.Outcome, evaluatedBefore time.Time) {
	p.isFenced = outcome.State.IsFenced
	if change := outcome.Lifecycle; change != nil && slices.Contains([]cluster.LifecycleKind{cluster.Adopt, cluster.Drop, cluster.Delete}, change.Kind) {
		p.closeGap()
		p.epoch, p.state = "", cluster.ChainState{}
	}
	for index := range outcome.Epochs {
		changed := &outcome.Epochs[index]
		if p.epoch != "" && cluster.CompareEpochs(changed.Cluster, p.epoch) < 0 {
			continue
		}
		p.epoch, p.state = changed.Cluster, changed.State
		for _, lost := range changed.LostWindows {
			// As in an export, the versions before the first snapshot are left out.
			if lost.From > 1 {
				p.extendGap(api.HistoryGap{Reason: api.GapLostWindow, From: lost.From, To: lost.To, Since: evaluatedBefore})
			}
		}
	}
	if reason := p.findReason(outcome); reason != "" {
		gap := api.HistoryGap{Reason: reason, Since: p.now}
		if p.state.End < p.state.Highest {
			gap.From, gap.To = p.state.End+1, p.state.Highest
		}
		p.extendGap(gap)
	} else {
		p.closeGap()
	}
}

func (p *progress) findReason(outcome *cluster.Outcome) api.GapReason {
	switch {
	case p.epoch == "" || outcome.State.IsDropped:
		return ""
	case p.isFenced:
		return api.GapMoved
	case p.state.NeedsSnapshot || p.state.Failed:
		return api.GapNeedsSnapshot
	case p.state.Retired:
		return api.GapRetired
	case p.state.Gap || p.state.OverLimit:
		return api.GapDelayed
	}
	return ""
}

// extendGap merges gap into the open one if both have the same cause, and otherwise opens it.
func (p *progress) extendGap(gap api.HistoryGap) {
	gap.Cluster = p.epoch
	if p.hasOpenGap {
		open := &p.gaps[len(p.gaps)-1]
		isLoss := gap.Reason == api.GapLostWindow || gap.Reason == api.GapNeedsSnapshot
		switch {
		case open.Cluster != gap.Cluster:
		case open.Reason == api.GapLostWindow && isLoss, open.Reason == gap.Reason && (gap.Reason != api.GapDelayed || open.From == gap.From):
			open.To = max(open.To, gap.To)
			if open.From == 0 {
				open.From = gap.From
			}
			return
		case isLoss && (open.Reason == api.GapDelayed || open.Reason == api.GapNeedsSnapshot):
			if open.Since.Before(gap.Since) {
				gap.Since = open.Since
			}
			*open = gap
			return
		}
		p.closeGap()
	}
	p.gaps, p.hasOpenGap = append(p.gaps, gap), true
}

func (p *progress) closeGap() {
	if !p.hasOpenGap {
		return
	}
	open := &p.gaps[len(p.gaps)-1]
	open.Until, p.hasOpenGap = p.now, false
	if open.Reason == api.GapDelayed && p.now.Sub(open.Since) < minReportedDelay {
		p.gaps = p.gaps[:len(p.gaps)-1]
	}
}

// overlapsPeriod reports whether gap overlaps the time from since through until.
func overlapsPeriod(gap api.HistoryGap, since, until time.Time) bool {
	return !gap.Since.After(until) && (gap.Until.IsZero() || gap.Until.After(since))
}

// readLedger passes read the ledger of machine, and reports whether it has one.
func readLedger(machine *cluster.Cluster, read func(epoch string, current *ledger.Ledger)) (hasLedger bool, err error) {
	err = machine.ReadLedger(read)
	if errors.Is(err, cluster.ErrNoLedger) {
		return false, nil
	}
	return err == nil, err
}
