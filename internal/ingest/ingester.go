package ingest

import (
	"cmp"
	"slices"
	"time"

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
	waiting        []*Request
	waitingActions int
	pendingActions int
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

// Submit stores a request, which has passed a Gate, and calls done with nil once all of it is durable.
func (i *Ingester) Submit(routing Routing, request *Request, done func(error)) {
	if request == nil || request.actionCount == 0 {
		done(nil)
		return
	}
	i.routing, request.done = routing, done
	i.pendingActions += request.actionCount
	if blocks := request.blocks; blocks != nil {
		request.blocks = nil
		i.proposeBlocks(blocks)
		return
	}
	i.waiting = append(i.waiting, request)
	i.waitingActions += request.actionCount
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
	i.encoder.Submit(func() {
		// A block is smaller, and cheaper to evaluate, if it has the actions of a cluster together.
		slices.SortStableFunc(requests, func(a, b *Request) int { return cmp.Compare(a.actions[0].Cluster, b.actions[0].Cluster) })
		blocks = buildBlocks(routing, requests)
	}, func() {
		for _, encoded := range requests {
			encoded.actions = nil
		}
		i.proposeBlocks(blocks)
	})
}

// proposeBlocks counts every block before it proposes one, so that no request finishes early.
func (i *Ingester) proposeBlocks(blocks []block) {
	for _, counted := range blocks {
		for _, waiting := range counted.requests {
			waiting.remainingBlocks++
		}
	}
	for _, proposed := range blocks {
		i.proposeBlock(proposed)
	}
}

func (i *Ingester) proposeBlock(proposed block) {
	i.log.Propose(proposed.shard, proposed.data, func(_ uint64, err error) {
		i.pendingActions -= proposed.actionCount
		for _, waiting := range proposed.requests {
			i.finishBlock(waiting, err)
		}
	})
}

func (i *Ingester) finishBlock(waiting *Request, err error) {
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
	i.Submit(i.routing, waiting.snapshotParts, done)
}
