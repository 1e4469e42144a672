package node

import (
	"time"

	"github.com/to-harbor/plimsoll/internal/archive"
)

// MaxEntryDelay is how far the time of an entry in a replay can precede that of a cut which lacks the entry. So an archive
// that is complete until this long after a time has every entry of that time.
const MaxEntryDelay = 2 * time.Second

// entryClock gives the entries of one action log their times in a replay.
//
// The node that received an entry has stamped it, so the stamps are not in the order of the log. These times are, and they
// do not depend on where a replay starts or ends. So each time divides the log at one position, and adjacent windows have
// each entry exactly once.
type entryClock struct {
	last time.Time
	// A stamp after maxStamp is from a clock that was ahead, and counts as substitute. Either can be zero.
	maxStamp, substitute time.Time
}

// newCheckpointClock returns the clock of a replay that starts at a checkpoint of the time createdAt, which can be zero.
func newCheckpointClock(createdAt, maxStamp time.Time) entryClock {
	return entryClock{maxStamp: maxStamp, substitute: createdAt}
}

// advance returns the time of the next entry.
func (c *entryClock) advance(stamp time.Time) time.Time {
	if !c.maxStamp.IsZero() && stamp.After(c.maxStamp) && (!c.substitute.IsZero() || !c.last.IsZero()) {
		stamp = c.substitute
	}
	if stamp.After(c.last) {
		c.last = stamp
	}
	return c.last
}

func (c *entryClock) startSegment(segment *archive.Segment) {
	c.maxStamp, c.substitute = segment.MaxEntryTime, segment.MonotonicTime
}

func (c *entryClock) finishSegment(segment *archive.Segment) {
	if settled := segment.MonotonicTime.Add(-MaxEntryDelay); !segment.IsPartial && settled.After(c.last) {
		c.last = settled
	}
}

// mayHaveInputSince reports whether a checkpoint that was created at createdAt can have an entry with a stamp from since
// on, because the clock of another node was ahead. A replay from it would lack that entry.
func mayHaveInputSince(createdAt, since time.Time) bool {
	return createdAt.Add(archive.MaxClockDifference).After(since)
}
