package node

import (
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// correctedClock also counts the pauses that the machine's clock has missed, as in a freeze of a virtual machine.
type correctedClock struct {
	platform.Clock
	lostDuration atomic.Int64
}

func (c *correctedClock) Elapsed() time.Duration {
	return c.Clock.Elapsed() + time.Duration(c.lostDuration.Load())
}

func (c *correctedClock) addLostDuration(duration time.Duration) { c.lostDuration.Add(int64(duration)) }
