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

// LookAheadTime is how far a replay continues after a query, which shows whether a delay or a silence at its end counts.
const LookAheadTime = minReportedDelay + time.Millisecond

// ErrComplete ends a replay whose observer needs no further input.
var ErrComplete = errors.New("the answer is complete")

// progress follows the time of a replay, and the periods in which its ledger may have lacked changes.
type progress struct {
	// now is the highest time of an input. It is zero during the work that a checkpoint's file had left.
	now time.Time
	// evaluatedAt is the time of the last evaluation, or of a later heartbeat that has shown the ledger to be complete.
	evaluatedAt time.Time
	// epoch is that of the ledger, and state is the state of its chain.
	epoch    string
	state    cluster.ChainState
	isFenced bool
	gaps     []api.HistoryGap
	// hasOpenGap says that the last element of gaps has not ended.
	hasOpenGap bool
	// waits has, while the open gap is a delay, the versions that the chain has yet to reach, with the times since which
	// it has known of them. The gap starts at the first.
	waits []versionTime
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
		if changed.Heartbeat && p.state.End == p.state.Highest && !p.state.NeedsSnapshot {
			p.evaluatedAt = p.now
		}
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
		if reason == api.GapDelayed {
			gap = p.trackWaits(gap)
		}
		p.extendGap(gap)
	} else {
		p.closeGap()
	}
}

// trackWaits returns delay with the start of the longest wait. A chain that advances can still keep an action waiting.
func (p *progress) trackWaits(delay api.HistoryGap) api.HistoryGap {
	const waitResolution = 100 * time.Millisecond
	if last := len(p.gaps) - 1; !p.hasOpenGap || p.gaps[last].Reason != api.GapDelayed || p.gaps[last].Cluster != p.epoch {
		p.waits = nil
	} else if len(p.waits) > 0 && (p.waits[0].version > p.state.End || p.gaps[last].From == delay.From) {
		delay.From = p.gaps[last].From
	} else {
		for len(p.waits) > 0 && p.waits[0].version <= p.state.End {
			p.waits = p.waits[1:]
		}
	}
	// The first wait keeps its version, so that the constant reordering of a busy source ends each wait in time.
	switch last := len(p.waits) - 1; {
	case last >= 0 && p.waits[last].version >= p.state.Highest:
	case last > 0 && p.now.Sub(p.waits[last].at) < waitResolution:
		p.waits[last].version = p.state.Highest
	default:
		p.waits = append(p.waits, versionTime{version: p.state.Highest, at: p.now})
	}
	delay.Since = p.waits[0].at
	return delay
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
	if open.Reason != api.GapDelayed {
		return
	}
	last := len(p.gaps) - 1
	if p.now.Sub(open.Since) < minReportedDelay {
		p.gaps = p.gaps[:last]
	} else if previous := &p.gaps[max(last-1, 0)]; last > 0 && previous.Reason == open.Reason && previous.Cluster == open.Cluster && previous.Until.After(open.Since) {
		if previous.To, previous.Until = max(previous.To, open.To), open.Until; !open.Since.IsZero() && open.Since.Before(previous.Since) {
			previous.From, previous.Since = open.From, open.Since
		}
		p.gaps = p.gaps[:last]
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
