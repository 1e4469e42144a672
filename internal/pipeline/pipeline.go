package pipeline

import (
	"errors"
	"fmt"
	"time"

	"github.com/to-harbor/plimsoll/internal/checkpoint"
	"github.com/to-harbor/plimsoll/internal/control"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/platform"
	"github.com/to-harbor/plimsoll/internal/replica"
	"github.com/to-harbor/plimsoll/internal/verdict"
)

// The control log is applied only while the stages after it are within these bounds.
const (
	maxOpenCuts       = 1024
	maxPublishBytes   = 16 << 20
	maxPublishBatches = 2
)

// Options configures a Pipeline. The callbacks run on the loop.
type Options struct {
	Platform   platform.Platform
	Workers    Workers
	Log        *replica.Set
	Evaluator  evaluator.Options
	Verdicts   verdict.Options
	Extensions map[string]Extension
	// InitialExtensions holds the snapshots of the extensions from before the first control entry.
	InitialExtensions map[string][]byte
	// FeatureVersion is the highest format and rule version that this node supports.
	FeatureVersion uint64
	// CutDelay is how long the leader waits after a commit, so that one cut covers the other blocks of that batch.
	CutDelay time.Duration
	// GetCellTime returns the wall time for a control entry.
	GetCellTime func() time.Time

	// RequestReads asks for a ReadIndex on every shard, whose answers go to ObserveRead.
	RequestReads func()
	// OnPublished reports what has become visible, and OnEvaluated that a cut has been evaluated locally.
	OnPublished func(*Publication)
	OnEvaluated func()
	// OnMismatch reports that the local result of a cut differs from the committed one.
	OnMismatch func(cutNumber uint64)
	// OnFailure reports that the pipeline has stopped. The caller must close it.
	OnFailure func(error)
}

// Pipeline applies the control log and drives the stages that follow it.
type Pipeline struct {
	lifetime
	options    Options
	buffers    []*logBuffer // by group
	evaluation evaluationStage
	publisher  *publisher
	proposer   proposer

	state      control.State
	reconciler control.Reconciler
	gapTimer   control.GapTimer
	// openCuts holds the committed cuts that lack a local evaluation or a committed result, in order.
	openCuts     []*cutProgress
	evaluatedCut uint64
	volume       checkpoint.Volume // through evaluatedCut
	// resultIndexes holds the shard indexes of cut state.ResultNumber.
	resultIndexes []uint64

	publishingBytes, publishingBatches int
	freezing                           *Frozen
	// queries[0] is on the evaluation worker, and the others wait for it.
	queries []evaluatorQuery
}

// Start publishes the state of the checkpoint, and then begins to read the logs.
func (p *Pipeline) Start() { p.publish(nil, 0) }

// ObserveCommit must be called when the commit index of group has risen.
func (p *Pipeline) ObserveCommit(group int) { p.buffers[group].fill() }

func (p *Pipeline) handleRead(err error) {
	switch {
	case p.isStopped.Load():
	case err != nil:
		p.fail(fmt.Errorf("read the log: %w", err))
	default:
		p.advance()
	}
}

// advance moves every stage on as far as its input and its bounds allow.
func (p *Pipeline) advance() {
	if p.isStopped.Load() {
		return
	}
	if err := p.applyControlEntries(); err != nil {
		p.fail(fmt.Errorf("apply control entry %d: %w", p.GetAppliedIndex(), err))
		return
	}
	p.buffers[replica.ControlGroup].fill()
	p.evaluation.advance()
	p.proposer.trigger()
}

func (p *Pipeline) applyControlEntries() error {
	buffer, previousIndex := p.buffers[replica.ControlGroup], p.GetAppliedIndex()
	var steps []publishStep
	byteCount := 0
	for len(buffer.entries) > 0 && len(p.openCuts) < maxOpenCuts &&
		p.publishingBatches < maxPublishBatches && p.publishingBytes+byteCount < maxPublishBytes {
		data := buffer.take().data
		step, err := p.applyControlEntry(data)
		if err != nil {
			return err
		}
		steps, byteCount = append(steps, step), byteCount+len(data)
	}
	if p.GetAppliedIndex() > previousIndex {
		p.publish(steps, byteCount)
	}
	return nil
}

func (p *Pipeline) applyControlEntry(data []byte) (publishStep, error) {
	effects, err := p.state.ApplyEncoded(data)
	if err != nil {
		return publishStep{}, err
	}
	if effects.Cut != nil {
		now := p.options.Platform.Clock.Elapsed()
		cut := &cutProgress{AcceptedCut: *effects.Cut, appliedAt: now, readAt: now}
		p.openCuts = append(p.openCuts, cut)
		p.evaluation.addCut(cut)
	}
	for _, result := range effects.Results {
		p.resultIndexes = p.getOpenCut(result.CutNumber).Indexes
		if p.reconciler.AddCommitted(result) {
			p.options.OnMismatch(result.CutNumber)
		}
	}
	p.dropFinishedCuts()
	return publishStep{Effects: effects, config: p.state.Config}, p.state.CheckSupport(p.options.FeatureVersion)
}

func (p *Pipeline) publish(steps []publishStep, byteCount int) {
	publication := &Publication{
		Config: p.state.Config, CutNumber: p.state.ResultNumber,
		Indexes: append([]uint64{p.GetAppliedIndex()}, p.resultIndexes...),
	}
	p.publishingBytes += byteCount
	p.publishingBatches++
	p.submit(p.options.Workers.Publish, func() error {
		for _, step := range steps {
			if err := p.publisher.applyStep(step, publication); err != nil {
				return err
			}
		}
		return nil
	}, func() {
		p.publishingBytes -= byteCount
		p.publishingBatches--
		p.options.OnPublished(publication)
		p.advance()
	})
}

func (p *Pipeline) handleEvaluated(cut *cutProgress, result *evaluator.Result) {
	p.evaluatedCut = cut.Number
	p.volume.ActionCount += cut.volume.ActionCount
	p.volume.LogBytes += cut.volume.LogBytes
	if p.reconciler.AddLocal(cut.localResult) {
		p.options.OnMismatch(cut.Number)
	}
	p.dropFinishedCuts()
	p.proposer.observeResult(result)
	p.options.OnEvaluated()
	p.advance()
}

func (p *Pipeline) getOpenCut(number uint64) *cutProgress {
	return p.openCuts[number-p.openCuts[0].Number]
}

func (p *Pipeline) dropFinishedCuts() {
	for len(p.openCuts) > 0 && p.openCuts[0].Number <= min(p.evaluatedCut, p.state.ResultNumber) {
		p.openCuts[0] = nil
		p.openCuts = p.openCuts[1:]
	}
}

// Close stops the pipeline, releases its storage once the workers have drained, and calls done.
func (p *Pipeline) Close(done func(error)) {
	p.isClosed = true
	p.isStopped.Store(true)
	workers := p.options.Workers
	workers.Evaluate.Submit(func() {}, func() {
		workers.Publish.Submit(func() {}, func() {
			var err error
			workers.Checkpoint.Submit(func() { err = p.CloseStorage() }, func() { done(err) })
		})
	})
}

// CloseStorage releases the storage of a pipeline whose workers no longer run its tasks.
func (p *Pipeline) CloseStorage() error {
	if p.freezing != nil {
		p.freezing.Discard()
	}
	return errors.Join(p.evaluation.evaluator.Close(), p.publisher.store.Close())
}
