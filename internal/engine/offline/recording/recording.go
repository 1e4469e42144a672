// Package recording evaluates finite input on the state machines that a cell runs, with verdicts that do not depend on
// the input's order.
//
// It evaluates each action as soon as its chain reaches it. That is wrong only if later input has a version that the
// chain has skipped by then, belongs to an epoch whose ledger has passed on, or repeats an action with a time on the other
// side of an exception's expiry, which it reports as ErrOutOfOrder.
package recording

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

const (
	// An input has enough actions to amortize its scheduling, and for the ledger's shards to run in parallel.
	defaultInputActionCount = 1 << 13
	// maxPendingInputCount bounds the actions that are added but not evaluated, in whole inputs. With fewer, the cores
	// are idle whenever the largest cluster is behind.
	maxPendingInputCount = 16
	stepActionCount      = 1 << 16
	stepBytes            = 64 << 20
	spillBytes           = 128 << 20
	// actionBytes is about the memory of a parsed action.
	actionBytes = 400
)

// ErrOutOfOrder reports that the results so far depend on the input order. The caller discards them, and adds the whole
// input to a new Recording with Options.Unordered.
var ErrOutOfOrder = errors.New("an action arrived after the chain had passed its version")

// Options configures a Recording.
type Options struct {
	// Storage holds the waiting actions and the digests.
	Storage kv.Options
	// Cluster needs no Blocks. Its zero limits select those that suit throughput.
	Cluster cluster.Options
	Config  *config.Evaluation
	// Exceptions expire by the commit times of the actions. Now applies until a cluster's first action that has one.
	Now time.Time
	// Unordered makes every action wait, spilled, until Finish. ErrOutOfOrder cannot occur then.
	Unordered bool
	// InputActionCount is the number of added actions at which their evaluation starts. 0 selects the default.
	InputActionCount int
	// ObserveWork, unless it is nil, is called on a cluster's goroutine with the actions that its ledger applies next.
	ObserveWork func(*cluster.Work) error
}

// Recording evaluates its clusters in parallel. Its methods must not be called concurrently.
type Recording struct {
	options Options
	workers map[string]*worker
	// copies is nil without exceptions.
	copies *copyTimes
	// pendingCount is the number of actions in the workers' pending inputs.
	pendingCount int
	index        uint64
	// capacity has one unit for each action that may be submitted but not evaluated.
	capacity *semaphore.Weighted

	// ctx ends at the first error, which is its cause.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// mutex serializes the calls of handle, and none follows the end of ctx.
	mutex  sync.Mutex
	handle func(*cluster.Result) error
}

// worker runs one cluster on its own goroutine.
type worker struct {
	cluster *cluster.Cluster
	tasks   chan task

	pending      []cluster.Group
	pendingCount int
}

type task struct {
	index  uint64
	input  *cluster.DecodedInput
	weight int64
}

// New returns a recording that passes handle each result, those of one cluster in order. Once ctx ends, its methods
// return without waiting for a running step. The caller must call Close.
func New(ctx context.Context, options Options, handle func(*cluster.Result) error) (_ *Recording, err error) {
	options.InputActionCount = cmp.Or(options.InputActionCount, defaultInputActionCount)
	limits := &options.Cluster
	limits.StepActionCount = cmp.Or(limits.StepActionCount, stepActionCount)
	limits.StepBytes = cmp.Or(limits.StepBytes, stepBytes)
	limits.SpillBytes = cmp.Or(limits.SpillBytes, spillBytes)
	if limits.Blocks, err = cluster.OpenBlockStore("", options.Storage); err != nil {
		return nil, err
	}
	r := &Recording{options: options, workers: map[string]*worker{}, handle: handle}
	if options.Config != nil && len(options.Config.Exceptions) > 0 {
		r.copies = newCopyTimes(options.Config.Exceptions)
	}
	r.capacity = semaphore.NewWeighted(r.getTotalWeight())
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	return r, nil
}

func (r *Recording) getTotalWeight() int64 {
	return int64(maxPendingInputCount * r.options.InputActionCount)
}

// Close ends the evaluation and releases the storage.
func (r *Recording) Close() error {
	r.mutex.Lock()
	r.cancel(nil)
	r.mutex.Unlock()
	return r.options.Cluster.Blocks.Close()
}

// Add adds the next actions, whose memory the caller must not reuse before its release.
func (r *Recording) Add(groups []cluster.Group) error {
	for _, group := range groups {
		if r.copies != nil && r.copies.addGroup(group) && !r.options.Unordered {
			r.cancel(ErrOutOfOrder)
		}
		target := r.ensureWorker(group.Cluster)
		target.pending = append(target.pending, group)
		target.pendingCount += group.CountActions()
		r.pendingCount += group.CountActions()
	}
	if r.pendingCount < r.options.InputActionCount {
		return context.Cause(r.ctx)
	}
	return r.submitPending(false)
}

// Finish ends the input, declares every open gap lost, and gives every remaining action its verdict.
func (r *Recording) Finish() error {
	if err := r.submitPending(true); err != nil {
		return err
	}
	_ = r.capacity.Acquire(r.ctx, r.getTotalWeight()) // It fails only if ctx has ended.
	return context.Cause(r.ctx)
}

func (r *Recording) ensureWorker(epochName string) *worker {
	name, _, _ := strings.Cut(epochName, "@")
	if existing := r.workers[name]; existing != nil {
		return existing
	}
	name = strings.Clone(name)
	options := r.options.Cluster
	if r.copies != nil {
		options.ApplyWork = (&expiryClock{r.options.Config.Exceptions, r.options.Now, r.copies}).applyWork
	}
	if observe, apply := r.options.ObserveWork, options.ApplyWork; observe != nil {
		options.ApplyWork = func(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
			if err := observe(work); err != nil {
				return ledger.Output{}, err
			}
			if apply == nil {
				return work.ApplyTo(target)
			}
			return apply(work, target)
		}
	}
	added := &worker{
		cluster: cluster.New(name, &cluster.Configure{Evaluation: r.options.Config}, options),
		tasks:   make(chan task, maxPendingInputCount),
	}
	r.workers[name] = added
	go r.runWorker(added)
	return added
}

func (r *Recording) submitPending(isLast bool) error {
	r.index++
	for _, target := range r.workers {
		if target.pendingCount == 0 && !isLast {
			continue
		}
		input := &cluster.DecodedInput{Groups: target.pending, Bytes: target.pendingCount * actionBytes, IsDeferred: r.options.Unordered && !isLast, IsLast: isLast}
		input.Time = inputTime
		next := task{index: r.index, input: input, weight: min(int64(target.pendingCount)+1, r.getTotalWeight())}
		target.pending = nil
		target.pendingCount = 0
		if r.capacity.Acquire(r.ctx, next.weight) != nil {
			break
		}
		select {
		case target.tasks <- next:
		case <-r.ctx.Done():
		}
	}
	r.pendingCount = 0
	return context.Cause(r.ctx)
}

func (r *Recording) runWorker(w *worker) {
	defer w.cluster.Close()
	for {
		select {
		case <-r.ctx.Done():
			return
		case next := <-w.tasks:
			if err := r.runTask(w.cluster, next); err != nil {
				r.cancel(err)
				return
			}
			r.capacity.Release(next.weight)
		}
	}
}

func (r *Recording) runTask(target *cluster.Cluster, next task) error {
	target.AddInput(next.index, next.input)
	for target.HasWork() {
		results, err := target.RunSteps(0)
		if err != nil {
			return err
		}
		if target.HasLateArrival() && !r.options.Unordered {
			return ErrOutOfOrder
		}
		if err := cmp.Or(r.handleResults(results), target.ReleaseBlocks()); err != nil {
			return err
		}
	}
	return nil
}

func (r *Recording) handleResults(results []cluster.Result) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range results {
		if err := r.ctx.Err(); err != nil {
			return err
		}
		if err := r.handle(&results[index]); err != nil {
			return err
		}
	}
	return nil
}
