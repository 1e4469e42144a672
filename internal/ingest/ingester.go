package ingest

import (
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/platform"
)

// flushActions is the number of waiting actions that fill blocks well enough to be encoded without delay.
const flushActions = 4096

// Log commits entries. *replica.Set implements it.
type Log interface {
	// Propose calls done once data is synced on a majority or has timed out. It proposes again on a leader change.
	Propose(group int, data []byte, done func(index uint64, err error))
}

// Ingester coalesces requests into blocks and commits them. Its methods must be called on the loop.
type Ingester struct {
	log     Log
	encoder platform.Worker
	pacer   platform.Pacer

	routing        Routing
	waiting        []*request
	waitingActions int
	pendingActions int
}

type request struct {
	actions []action.Action
	// heldBack holds snapshot parts. They are proposed after the other actions have committed, so that a snapshot
	// cannot overtake an action of its own request.
	heldBack        []action.Action
	remainingBlocks int
	done            func(error) // nil once it has been called
}

// NewIngester returns an ingester that encodes on encoder, and under load gathers requests for up to interval.
// getPhaseTime returns a time on which the nodes agree, so that their batches share syncs and cuts.
func NewIngester(host platform.Platform, log Log, encoder platform.Worker, interval time.Duration, getPhaseTime func() time.Time) *Ingester {
	ingester := &Ingester{log: log, encoder: encoder}
	ingester.pacer = platform.Pacer{Platform: host, Period: interval, GetPhaseTime: getPhaseTime, Run: ingester.flush}
	return ingester
}

// CountPendingActions returns the number of accepted actions that have neither committed nor failed.
func (i *Ingester) CountPendingActions() int { return i.pendingActions }

// Submit stores valid actions, which have passed a Gate, and calls done with nil once all of them are durable.
func (i *Ingester) Submit(routing Routing, actions []action.Action, done func(error)) {
	if len(actions) == 0 {
		done(nil)
		return
	}
	i.routing = routing
	i.waiting = append(i.waiting, &request{actions: actions, done: done})
	i.waitingActions += len(actions)
	i.pendingActions += len(actions)
	if i.waitingActions >= flushActions {
		i.flush()
	} else {
		i.pacer.Trigger()
	}
}

func (i *Ingester) flush() {
	requests, routing := i.waiting, i.routing
	if len(requests) == 0 {
		return
	}
	i.waiting, i.waitingActions = nil, 0
	var blocks []block
	i.encoder.Submit(func() { blocks = buildBlocks(routing, requests) }, func() {
		for _, encoded := range requests {
			encoded.actions = nil
			i.pendingActions -= len(encoded.heldBack)
		}
		for _, encoded := range blocks {
			i.proposeBlock(encoded)
		}
	})
}

func (i *Ingester) proposeBlock(proposed block) {
	for _, waiting := range proposed.requests {
		waiting.remainingBlocks++
	}
	i.log.Propose(proposed.shard, proposed.data, func(_ uint64, err error) {
		i.pendingActions -= proposed.actionCount
		for _, waiting := range proposed.requests {
			i.finishBlock(waiting, err)
		}
	})
}

func (i *Ingester) finishBlock(waiting *request, err error) {
	waiting.remainingBlocks--
	done := waiting.done
	if done == nil || err == nil && waiting.remainingBlocks > 0 {
		return
	}
	waiting.done = nil
	if err != nil {
		done(err)
		return
	}
	i.Submit(i.routing, waiting.heldBack, done)
}
