package pipeline

import "cmp"

// Publication has two stages. The first updates the verdict store, and with it the feed, and the state machines that
// readers compare with the store. The second makes the calls of each TrailingObserver, which take longer in a storm. An
// entry counts as published after both.

// minStagedBytes is about 15 alerts. Fewer take less time than passing them to other goroutines saves.
const minStagedBytes = 16 << 10

// TrailingObserver is an Observer that may get each call, in the same order, after the verdict store and the other state
// machines have applied later entries.
type TrailingObserver interface {
	Observer
	// MayTrailStore only marks the type.
	MayTrailStore()
}

// trailingCalls is the second stage of a run of entries.
type trailingCalls []func()

func (c trailingCalls) run() {
	for _, call := range c {
		call()
	}
}

// callMachine runs call at once, or in the second stage if machine is a TrailingObserver and c is not nil.
func (c *trailingCalls) callMachine(machine StateMachine, call func()) {
	if _, mayTrail := machine.(TrailingObserver); mayTrail && c != nil {
		*c = append(*c, call)
	} else {
		call()
	}
}

// submitStages runs firstStage on Workers.Publish, and then what it has added to calls. That runs on Workers.Observe if
// byteCount reaches minStagedBytes or an earlier run is still there, so that the next first stage need not wait.
func (p *Pipeline) submitStages(byteCount int, firstStage func(calls *trailingCalls) error, completion func(error)) {
	c, workers := &p.control, &p.options.Workers
	var calls trailingCalls
	if byteCount < minStagedBytes && c.stagedCount == 0 {
		p.submit(workers.Publish, func() error {
			err := firstStage(&calls)
			if err == nil {
				calls.run()
			}
			return err
		}, completion)
		return
	}
	c.stagedCount++
	p.submit(workers.Publish, func() error { return firstStage(&calls) }, func(firstErr error) {
		c.observingCount++
		c.observingBytes += byteCount
		p.submit(workers.Observe, func() error {
			if firstErr == nil {
				calls.run()
			}
			return nil
		}, func(err error) {
			c.stagedCount--
			c.observingCount--
			c.observingBytes -= byteCount
			completion(cmp.Or(firstErr, err))
		})
		p.readControlLog()
		p.proposer.advance()
	})
}
