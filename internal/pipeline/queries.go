package pipeline

import (
	"errors"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/checkpoint"
	"github.com/to-harbor/plimsoll/internal/control"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/replica"
	"github.com/to-harbor/plimsoll/internal/verdict"
)

// ErrStopped reports a request to a pipeline that has failed or was closed.
var ErrStopped = errors.New("evaluation has stopped")

// GetStore returns the verdict store, whose queries are safe for concurrent use.
func (p *Pipeline) GetStore() *verdict.Store { return p.publisher.store }

// GetState returns the control state at GetAppliedIndex. The caller must not modify it.
func (p *Pipeline) GetState() *control.State { return &p.state }

// GetAppliedIndex returns the index of the last applied control entry.
func (p *Pipeline) GetAppliedIndex() uint64 { return p.buffers[replica.ControlGroup].takenIndex }

// GetEvaluatedCut returns the number of the last cut that this node has evaluated.
func (p *Pipeline) GetEvaluatedCut() uint64 { return p.evaluatedCut }

// GetVolume measures the input through GetEvaluatedCut.
func (p *Pipeline) GetVolume() checkpoint.Volume { return p.volume }

// FindLocalDigest returns the digest that this node computed for a recent cut.
func (p *Pipeline) FindLocalDigest(cutNumber uint64) (uint64, bool) {
	return p.reconciler.FindLocalDigest(cutNumber)
}

// MeasureBacklog counts the committed actions that lack a local evaluation or a committed result, up to the size of
// the buffers, and returns how long the oldest has waited on this node.
func (p *Pipeline) MeasureBacklog() (actionCount int64, age time.Duration) {
	return p.measureBacklogAfter(0, nil)
}

// MeasureCellBacklog is MeasureBacklog for the actions that lack a committed result, which are the same on all nodes.
func (p *Pipeline) MeasureCellBacklog() (actionCount int64, age time.Duration) {
	return p.measureBacklogAfter(p.state.ResultNumber, p.resultIndexes)
}

// measureBacklogAfter leaves out the cuts through cutNumber, and the entries of each shard through indexes.
func (p *Pipeline) measureBacklogAfter(cutNumber uint64, indexes []uint64) (actionCount int64, age time.Duration) {
	now := p.options.Platform.Clock.Elapsed()
	for _, cut := range p.openCuts {
		if cut.Number > cutNumber {
			actionCount, age = actionCount+cut.volume.ActionCount, max(age, now-cut.readAt)
		}
	}
	for shard, buffer := range p.evaluation.shards {
		entries := buffer.entries
		if shard < len(indexes) && indexes[shard] > buffer.takenIndex {
			entries = entries[min(indexes[shard], buffer.getLastIndex())-buffer.takenIndex:]
		}
		if len(entries) > 0 {
			actionCount, age = actionCount+buffer.readActionCount-entries[0].precedingActionCount, max(age, now-entries[0].readAt)
		}
	}
	return actionCount, age
}

// MeasureEvaluationDelay returns how long the first committed cut that is not evaluated has waited.
func (p *Pipeline) MeasureEvaluationDelay() time.Duration {
	if p.evaluatedCut == p.state.LastCut.Number {
		return 0
	}
	return p.options.Platform.Clock.Elapsed() - p.getOpenCut(p.evaluatedCut+1).appliedAt
}

type evaluatorQuery struct {
	task func(*evaluator.Evaluator)
	done func(error)
}

// WithEvaluator runs task on the evaluation worker, between two cuts, and then calls done. Only one such task is
// submitted at a time, so that a cut waits for at most one, however many queries are open.
func (p *Pipeline) WithEvaluator(task func(*evaluator.Evaluator), done func(error)) {
	if p.queries = append(p.queries, evaluatorQuery{task, done}); len(p.queries) == 1 {
		p.submitFirstQuery()
	}
}

func (p *Pipeline) submitFirstQuery() {
	query, err := p.queries[0], ErrStopped
	p.evaluation.endStream().Submit(func() {
		if !p.isStopped.Load() {
			query.task(p.evaluation.evaluator)
			err = nil
		}
	}, func() {
		if p.queries = slices.Delete(p.queries, 0, 1); len(p.queries) > 0 {
			p.submitFirstQuery()
		}
		query.done(err)
	})
}
