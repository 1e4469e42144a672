package intervals

import (
	"reflect"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// maxTimelineStates bounds the states on each side of a timeline's moment.
const maxTimelineStates = 100

// TimelineQuery asks for the holders of a node or a pool from Since until Until, around the moment Time.
type TimelineQuery struct {
	// Cluster has no epoch suffix.
	Cluster, Node, Pool string
	Since, Time, Until  time.Time
}

// TimelineState is what a node or a pool had from Since until the next state, which can have the same time.
type TimelineState struct {
	Since   time.Time
	Holders []*api.Holding
	// Counters has only Subject and Counter.
	Counters []api.Evidence
}

// Timeline answers a TimelineQuery, or a part of its time if that has too many states.
type Timeline struct {
	States []TimelineState
	Until  time.Time
	Gaps   []api.HistoryGap
}

// TimelineRecorder observes the replay of one cluster, which must start at or before the Since of its query.
type TimelineRecorder struct {
	progress
	query    TimelineQuery
	timeline Timeline
	// laterCount is the number of states after query.Time.
	laterCount      int
	evaluatedBefore time.Time
	// changes has those of the actions since the last state, and nextChanges those of one action.
	changes, nextChanges changeSet
	// isHolder has the holders of the last state, and isChangedHolder those of changes.
	isHolder, isChangedHolder map[ledger.HolderID]bool
	coverage                  coverageTracker
}

// NewTimelineRecorder returns the observer of query.Cluster.
func NewTimelineRecorder(query TimelineQuery) *TimelineRecorder {
	return &TimelineRecorder{query: query, timeline: Timeline{Until: query.Until}, isHolder: map[ledger.HolderID]bool{}, isChangedHolder: map[ledger.HolderID]bool{}}
}

func (r *TimelineRecorder) getFilter() api.HolderFilter {
	return api.HolderFilter{Node: r.query.Node, Pool: r.query.Pool}
}

// ObserveInput precedes an input of the time at.
func (r *TimelineRecorder) ObserveInput(machine *cluster.Cluster, at time.Time) (err error) {
	if len(r.timeline.States) == 0 && at.After(r.query.Since) {
		_, err = readLedger(machine, func(epoch string, current *ledger.Ledger) {
			r.addState(current)
			r.coverage.observeCoverage(epoch, current.Coverage(), findLatest(r.now, r.query.Since.UTC()))
		})
	}
	r.advanceClock(at)
	r.evaluatedBefore = r.evaluatedAt
	return err
}

func (r *TimelineRecorder) addState(current *ledger.Ledger) {
	state := TimelineState{Since: findLatest(r.now, r.query.Since.UTC()), Holders: listHolders(current, r.getFilter())}
	if !state.Since.Before(r.timeline.Until) {
		return
	}
	clear(r.isHolder)
	for _, holding := range state.Holders {
		r.isHolder[ledger.GetHolderID(holding)] = true
	}
	for _, counter := range current.ListInventoryCounters(r.query.Node, r.query.Pool) {
		state.Counters = append(state.Counters, api.Evidence{Subject: counter.Subject, Counter: counter.Counter})
	}
	states := r.timeline.States
	switch last := len(states) - 1; {
	case last >= 0 && reflect.DeepEqual(states[last].Counters, state.Counters) && reflect.DeepEqual(states[last].Holders, state.Holders):
	case !state.Since.After(r.query.Time):
		states = append(states[max(len(states)+1-maxTimelineStates, 0):], state)
	case r.laterCount < maxTimelineStates:
		states = append(states, state)
		r.laterCount++
	default:
		r.timeline.Until = state.Since
	}
	r.timeline.States = states
}

// ApplyWork implements cluster.Options.ApplyWork. The replay needs no alerts, so it returns none of a work that it splits.
func (r *TimelineRecorder) ApplyWork(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
	isNewEpoch := r.epoch != work.Cluster
	if r.observeWork(work); len(r.timeline.States) == 0 {
		return work.ApplyTo(target)
	}
	isChanged := isNewEpoch || work.Assembled != nil
	r.changes.reset()
	// The state before each end of a holder is recorded, so that neither a brief holder nor a peak is lost within a work.
	remaining := *work
	clear(r.isChangedHolder)
	mayBeHolder := func(id ledger.HolderID) bool { return r.isHolder[id] || r.isChangedHolder[id] }
	for index, next := range work.Actions {
		r.nextChanges.reset()
		r.nextChanges.addBody(next.Body, target)
		pendingCount := index - (len(work.Actions) - len(remaining.Actions))
		if pendingCount > 0 && (next.IsSnapshot() || slices.ContainsFunc(r.nextChanges.holders, mayBeHolder)) {
			target.Apply(remaining.Actions[:pendingCount], work.Now)
			if remaining.Actions = remaining.Actions[pendingCount:]; isChanged || r.isAffected(target) {
				r.addState(target)
			}
			isChanged = false
			clear(r.isChangedHolder)
			r.changes.reset()
		}
		isChanged = isChanged || next.IsSnapshot()
		r.changes.addBody(next.Body, target)
		for _, id := range r.nextChanges.holders {
			r.isChangedHolder[id] = true
		}
	}
	output, err := remaining.ApplyTo(target)
	r.coverage.observeCoverage(work.Cluster, target.Coverage(), r.now)
	if err == nil && (isChanged || r.isAffected(target)) {
		r.addState(target)
	}
	return output, err
}

// isAffected reports whether r.changes, which current has applied, can have changed the last state.
func (r *TimelineRecorder) isAffected(current *ledger.Ledger) bool {
	return r.changes.hasAdoption || len(r.changes.pools) > 0 || slices.Contains(r.changes.nodes, r.query.Node) ||
		slices.ContainsFunc(r.changes.holders, func(id ledger.HolderID) bool {
			return r.isHolder[id] || current.FindHolder(id, r.getFilter()) != nil
		})
}

// ObserveOutcome takes the outcome of a step.
func (r *TimelineRecorder) ObserveOutcome(outcome *cluster.Outcome, _ time.Time) error {
	r.observeOutcome(outcome, r.evaluatedBefore)
	if change := outcome.Lifecycle; change != nil && len(r.timeline.States) > 0 && (change.Kind == cluster.Drop || change.Kind == cluster.Delete) {
		r.timeline.Until = findEarliest(r.timeline.Until, r.now)
	}
	return nil
}

// Finish takes the cluster at the end of the replay.
func (r *TimelineRecorder) Finish(final *cluster.Cluster) error {
	return r.ObserveInput(final, r.query.Until)
}

// GetTimeline returns the result once the replay has finished. It has no state if the cell had no ledger of the cluster.
// listLostWindows is as in Summary.AddNextLostWindows.
func (r *TimelineRecorder) GetTimeline(listLostWindows func(epoch string) []api.VersionRange) Timeline {
	if len(r.timeline.States) > 0 {
		history := ClusterHistory{Gaps: r.gaps, End: r.getChainEnd()}
		history.addNextLostWindow(listLostWindows)
		for _, gap := range r.coverage.gaps {
			if r.query.Pool == "" || gap.Reason.AffectsHolders(true) {
				history.Gaps = append(history.Gaps, *gap)
			}
		}
		r.timeline.Gaps = history.listGaps(&Query{UsageQuery: api.UsageQuery{Since: r.timeline.States[0].Since, Until: r.timeline.Until}})
	}
	return r.timeline
}
