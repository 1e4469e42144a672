package load

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"runtime"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
)

const (
	// maxBodyBytes is the size at which a request body is closed.
	maxBodyBytes = 256 << 10
	// The generator encodes chunkIntervals at a time, because a burst of actions finds the cluster's state in the CPU cache.
	// It stays one to two chunks ahead of the clock, so that its own pauses do not delay requests.
	chunkIntervals = 50
	// queueDuration is how much of an isolated cluster's load can wait for its window before its generator waits too.
	queueDuration         = 20 * time.Second
	initialStateChunkSize = 250
)

// stream encodes the actions of one source ahead of their time.
type stream struct {
	*source
	// intervals is the cluster's queue.
	intervals        chan interval
	markPregenerated func()
	// getStart waits until the clock has started, and returns that time.
	getStart    func() time.Time
	buffer      []byte
	maxVersion  int64
	bodies      []body
	actionCount int64
	byteCount   int64
}

// body is the body of a request. Bodies can be concatenated, compressed ones too.
type body struct {
	data              []byte
	uncompressedBytes int
	maxVersion        int64
}

// interval holds the requests that are due at offset.
type interval struct {
	offset time.Duration
	bodies []body
	// lastVersion is the cluster's newest version at offset.
	lastVersion int64
}

func newStream(s *source, markPregenerated func(), getStart func() time.Time) *stream {
	queuedDuration := s.options.Pregenerate
	if s.options.IsolateClusters {
		queuedDuration = min(queuedDuration+queueDuration, cmp.Or(s.options.Duration, math.MaxInt64))
	}
	// Each interval has an action or a heartbeat. The margin is far beyond the variance of a Poisson process.
	eventCount := (s.options.Rate*s.cluster.Weight + 1) * queuedDuration.Seconds()
	capacity := int(min(float64(queuedDuration/s.options.BatchInterval), 2*eventCount)) + 2*chunkIntervals
	return &stream{source: s, intervals: make(chan interval, capacity), markPregenerated: markPregenerated, getStart: getStart}
}

func (s *stream) generateInitialState(ctx context.Context) {
	for !s.cluster.IsPopulated() && ctx.Err() == nil {
		s.visitInitialState(initialStateChunkSize, s.encodeAction)
		s.finishInterval(0)
	}
}

func (s *stream) generateLoad(ctx context.Context) {
	end := cmp.Or(s.options.Duration, math.MaxInt64)
	// The random phase keeps the clusters' requests from being synchronized.
	offset := -time.Duration(s.random.Int64N(int64(s.options.BatchInterval)))
	heartbeatOffset := time.Duration(math.MaxInt64)
	if s.options.Relay {
		offset, heartbeatOffset = 0, s.deriveHeartbeatPhase()
	}
	var chunkOffset time.Duration
	// Chunks of all clusters at one instant would take every core from the dispatchers.
	for intervalCount := s.cluster.DeriveSeed() % chunkIntervals; offset < end && ctx.Err() == nil; intervalCount++ {
		offset = max(offset+s.options.BatchInterval, min(time.Duration(s.nextOffset), heartbeatOffset))
		if s.options.Relay { // All clusters of a relay share its ticks.
			offset = (offset + s.options.BatchInterval - 1).Truncate(s.options.BatchInterval)
		}
		offset = min(offset, end)
		s.visitUntil(offset, s.encodeAction)
		if offset >= heartbeatOffset {
			s.buffer = s.options.Encoding.AppendAction(s.buffer, new(s.cluster.Heartbeat()))
			heartbeatOffset += heartbeatInterval
		}
		s.finishInterval(offset)
		if offset < s.options.Pregenerate || offset == end {
			continue
		}
		s.markPregenerated()
		runtime.Gosched() // A chunk of a large cluster takes 100 ms, in which the timers of this core would be late.
		if intervalCount%chunkIntervals == 0 {
			select {
			case <-time.After(time.Until(s.getStart().Add(chunkOffset - s.options.Pregenerate))):
			case <-ctx.Done():
			}
			chunkOffset = offset
		}
	}
	s.visitRemainder(s.encodeAction)
	s.finishInterval(offset)
	if s.options.DiscardState {
		s.cluster.DiscardState()
	}
}

func (s *stream) encodeAction(next *action.Action) {
	s.actionCount++
	s.maxVersion = max(s.maxVersion, next.Version)
	s.buffer = s.options.Encoding.AppendAction(s.buffer, next)
	if len(s.buffer) >= maxBodyBytes {
		s.finishBody()
	}
}

func (s *stream) finishBody() {
	if len(s.buffer) > 0 {
		data := s.buffer
		if s.options.Compress {
			data = client.Batch{Body: data}.Compress().Body
		}
		s.byteCount += int64(len(data))
		s.bodies, s.buffer = append(s.bodies, body{bytes.Clone(data), len(s.buffer), s.maxVersion}), s.buffer[:0]
	}
}

func (s *stream) finishInterval(offset time.Duration) {
	s.finishBody()
	if len(s.intervals) == cap(s.intervals) {
		s.markPregenerated() // Nothing is received before that.
	}
	s.intervals <- interval{offset, s.bodies, s.cluster.LastVersion()}
	s.bodies = nil
}

func (s *stream) close() {
	s.markPregenerated()
	close(s.intervals)
}

// deriveHeartbeatPhase returns a duration below heartbeatInterval.
func (s *stream) deriveHeartbeatPhase() time.Duration {
	return time.Duration(s.cluster.DeriveSeed() % uint64(heartbeatInterval))
}
