package pipeline

import (
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// observerStage passes results to the observers in order. During a large run of entries it does so on a goroutine of its
// own, so that the verdict store, and with it the feed, is already at the next results.
type observerStage struct {
	// observers is sorted by name.
	observers []Observer
	// queue is nil unless that goroutine runs.
	queue   chan observedResult
	running sync.WaitGroup
}

type observedResult struct {
	result *cluster.Result
	at     time.Time
}

// startObservers starts the goroutine for up to resultCount results, unless it runs.
func (s *observerStage) startObservers(resultCount int) {
	if s.queue != nil {
		return
	}
	queue := make(chan observedResult, resultCount)
	s.queue = queue
	s.running.Go(func() {
		for next := range queue {
			s.callObservers(next)
		}
	})
}

func (s *observerStage) callObservers(next observedResult) {
	for _, observer := range s.observers {
		observer.ApplyResult(next.result, next.at)
	}
}

func (s *observerStage) observeResult(result *cluster.Result, at time.Time) {
	if s.queue != nil {
		s.queue <- observedResult{result, at}
	} else {
		s.callObservers(observedResult{result, at})
	}
}

// waitForObservers returns once the observers have every result. It must precede any other call of a state machine.
func (s *observerStage) waitForObservers() {
	if s.queue != nil {
		close(s.queue)
		s.queue = nil
		s.running.Wait()
	}
}
