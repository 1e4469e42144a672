package kv

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler grants no compaction until pebble.Open has succeeded. A failed Open frees the file cache, but
// neither waits for a running compaction nor stops the timer of the default scheduler. Either then panics.
type compactionScheduler struct {
	pebble.CompactionScheduler
	isStarted atomic.Bool
}

// newCompactionScheduler uses the default scheduler without its timer, which only follows a changing concurrency limit.
// The limit is always 1 here, and the end of each compaction grants the next.
func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isStarted.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}

func (s *compactionScheduler) startCompactions() {
	// A database that was refused does not ask again. Releasing a grant passes it to the waiting compaction.
	_, grant := s.CompactionScheduler.TrySchedule()
	s.isStarted.Store(true)
	grant.Done()
}
