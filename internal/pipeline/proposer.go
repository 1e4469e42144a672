package pipeline

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/control"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/platform"
	"github.com/to-harbor/plimsoll/internal/replica"
)

const (
	// maxCutsAhead is how far cuts run ahead of the leader's evaluation. Under load cuts therefore grow instead of
	// queueing, which spreads their fixed cost over more actions.
	maxCutsAhead = 6
	// maxCutsWithoutResult must stay below maxOpenCuts, or no node could read far enough to reach the next result.
	maxCutsWithoutResult = 64
	// maxCutActions is divided evenly among the shards. A cut can exceed a shard's part by one block.
	maxCutActions = 128 << 10
	// A shard's part starts at minShardCutActions and grows only while it is used up. The backlog of a shard that was
	// stalled is then spread over short cuts, and does not delay the clusters of the other shards.
	minShardCutActions = 1024
	// maxUnappliedEntries bounds the entries that the leader has proposed but not seen committed.
	maxUnappliedEntries = 8
	// resultInterval is the longest that a result without alerts waits for a cut with which to share an entry.
	resultInterval = 50 * time.Millisecond
)

// proposer proposes cuts and results while this node leads the control group.
type proposer struct {
	pipeline              *Pipeline
	cutPacer, resultPacer platform.Pacer
	// planner is nil until this node leads and has applied every entry of earlier terms.
	planner       *control.Planner
	term          uint64
	proposedIndex uint64
	// shardLimits holds the number of actions that each shard may add to the next cut.
	shardLimits []int64
}

// ObserveLeadership must be called when the leadership of the control group has changed.
func (p *Pipeline) ObserveLeadership() { p.advance() }

// ObserveRead takes the answer to a ReadIndex request on shard, at which time GetState().LastCut was committedCut.
func (p *Pipeline) ObserveRead(shard int, committedCut, index uint64) {
	if planner := p.proposer.getPlanner(); planner != nil {
		planner.ObserveRead(shard, committedCut, index)
		p.proposer.trigger()
	}
}

// AdvanceGapTimer counts healthyTime against each open gap. The leader declares those lost that reach timeout.
func (p *Pipeline) AdvanceGapTimer(open []evaluator.Gap, healthyTime, timeout time.Duration) {
	var expired []evaluator.Gap
	p.gapTimer, expired = p.gapTimer.Advance(open, healthyTime, timeout)
	if planner := p.proposer.getPlanner(); planner != nil {
		planner.DeclareLost(expired)
		p.proposer.trigger()
	}
}

func (r *proposer) getPlanner() *control.Planner {
	log := r.pipeline.options.Log
	leadership := log.GetLeadership(replica.ControlGroup)
	if !leadership.IsLocal || r.pipeline.isStopped.Load() {
		return nil
	}
	if leadership.Term != r.term {
		if r.pipeline.GetAppliedIndex() < log.GetStatus().Groups[replica.ControlGroup].LastIndex {
			return nil
		}
		r.planner, r.term, r.proposedIndex = control.NewPlanner(&r.pipeline.state), leadership.Term, 0
	}
	return r.planner
}

func (r *proposer) trigger() {
	planner, state := r.getPlanner(), &r.pipeline.state
	if planner == nil || state.Routing == nil {
		return
	}
	if state.HasPendingInput() && planner.LastCut().Number == state.LastCut.Number {
		planner.RequestCut()
	}
	if planner.NeedsCut(r.selectIndexes(planner.LastCut())) {
		r.cutPacer.Trigger()
	} else if planner.HasUnproposedResult(r.pipeline.evaluatedCut) {
		r.resultPacer.Trigger()
	}
}

func (r *proposer) observeResult(result *evaluator.Result) {
	planner := r.getPlanner()
	if planner == nil {
		return
	}
	if result.NeedsCut {
		planner.RequestCut()
	}
	if planner.RequestBarrier(result.NeedsBarrier) {
		r.pipeline.options.RequestReads()
	}
	// Safe verdicts travel with the next cut. An alert does not wait for it.
	if slices.ContainsFunc(result.Clusters, func(c evaluator.ClusterResult) bool { return len(c.Alerts) > 0 }) {
		r.proposeResults()
	}
}

func (r *proposer) proposeCut() {
	if planner := r.getPlanner(); planner != nil {
		r.proposeEntries(planner, r.selectIndexes(planner.LastCut()))
	}
}

func (r *proposer) proposeResults() {
	if planner := r.getPlanner(); planner != nil {
		r.proposeEntries(planner, nil)
	}
}

// selectIndexes returns the indexes of the cut after previous, or nil if evaluation is too far behind for one.
func (r *proposer) selectIndexes(previous control.Cut) []uint64 {
	if previous.Number >= min(r.pipeline.evaluatedCut+maxCutsAhead, r.pipeline.state.ResultNumber+maxCutsWithoutResult) {
		return nil
	}
	shards := r.pipeline.evaluation.shards
	indexes := make([]uint64, len(shards))
	copy(indexes, previous.Indexes)
	for shard, buffer := range shards {
		indexes[shard] = buffer.findCutIndex(indexes[shard], r.shardLimits[shard])
	}
	return indexes
}

func (r *proposer) proposeEntries(planner *control.Planner, indexes []uint64) {
	now := r.pipeline.options.GetCellTime()
	for r.proposedIndex < r.pipeline.GetAppliedIndex()+maxUnappliedEntries &&
		planner.Propose(now, indexes, r.pipeline.reconciler.Uncommitted(), r.appendEntry) {
		indexes = nil
	}
}

// appendEntry fails during a leadership transfer or an overload. The periodic ObserveRead calls try again.
func (r *proposer) appendEntry(entry *control.Entry) bool {
	index, err := r.pipeline.options.Log.ProposeAsLeader(replica.ControlGroup, control.EncodeEntry(entry))
	if err != nil {
		return false
	}
	r.proposedIndex = index
	if entry.Cut != nil {
		r.adjustShardLimits(entry.Cut)
	}
	return true
}

func (r *proposer) adjustShardLimits(proposed *control.Cut) {
	for shard, limit := range r.shardLimits {
		if proposed.Indexes[shard] < r.pipeline.evaluation.shards[shard].getLastIndex() {
			r.shardLimits[shard] = min(limit+limit/4, int64(maxCutActions/len(r.shardLimits)))
		} else {
			r.shardLimits[shard] = max(limit-limit/32, minShardCutActions)
		}
	}
}
