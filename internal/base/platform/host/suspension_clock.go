package host

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxUndetectedSuspension is the change of the wall clock against the monotonic clock below which no suspension is assumed.
const maxUndetectedSuspension = time.Millisecond

var processStart = time.Now()

// readProcessClocks returns the time since processStart on the monotonic clock and on the wall clock.
func readProcessClocks() (monotonic, wall time.Duration) {
	now := time.Now()
	return now.Sub(processStart), time.Duration(now.UnixNano() - processStart.UnixNano())
}

// suspensionClock adds the machine's suspensions to Go's monotonic clock. Reading their total needs a system call, which
// took an eighth of a busy event loop's time. A suspension advances the wall clock and not the monotonic one, so the total
// is read only when the skew between those two has changed. It is safe for concurrent use.
type suspensionClock struct {
	// readOffset returns at most the lead of a clock that counts suspensions over the monotonic clock.
	readOffset func() time.Duration
	// mutex serializes the writers. offset never decreases, and was read after skew was observed.
	mutex        sync.Mutex
	offset, skew atomic.Int64
}

func newSuspensionClock(readOffset func() time.Duration) *suspensionClock {
	created := &suspensionClock{readOffset: readOffset}
	created.offset.Store(int64(readOffset()))
	return created
}

// computeElapsed takes the results of readProcessClocks.
func (c *suspensionClock) computeElapsed(monotonic, wall time.Duration) time.Duration {
	if skew := wall - monotonic; (skew - time.Duration(c.skew.Load())).Abs() > maxUndetectedSuspension {
		c.mutex.Lock()
		c.offset.Store(max(c.offset.Load(), int64(c.readOffset())))
		c.skew.Store(int64(skew))
		c.mutex.Unlock()
	}
	return monotonic + time.Duration(c.offset.Load())
}
