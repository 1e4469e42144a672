package load

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
)

const (
	// maxBodyBytes is the size at which a request body is closed.
	maxBodyBytes = 256 << 10
	// lookaheadIntervals is how far the generator runs ahead, so that its own pauses do not delay requests. It then waits
	// until refillIntervals are sent, because a burst of actions finds the cluster's state in the CPU cache.
	lookaheadIntervals    = 100
	refillIntervals       = 50
	initialStateChunkSize = 250
)

// stream encodes the actions of one source ahead of their time.
type stream struct {
	*source
	intervals chan interval
	// hasCapacity has a token if refillIntervals may fit in intervals.
	hasCapacity      chan struct{}
	markPregenerated func()
	buffer           []byte
	maxVersion       int64
	bodies           []body
	actionCount      int64
	byteCount        int64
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

func newStream(s *source, markPregenerated func()) *stream {
	// Each interval has an action or a heartbeat. The margin is far beyond the variance of a Poisson process.
	capacity := int(s.options.Pregenerate / s.options.BatchInterval)
	if eventCount := (s.options.Rate*s.cluster.Weight + 1) * s.options.Pregenerate.Seconds(); 2*eventCount < float64(capacity) {
		capacity = int(2 * eventCount)
	}
	capacity += lookaheadIntervals
	return &stream{source: s, intervals: make(chan interval, capacity), hasCapacity: make(chan struct{}, 1), markPregenerated: markPregenerated}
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
	for offset < end && ctx.Err() == nil {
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
		if offset >= s.options.Pregenerate && offset < end {
			s.markPregenerated()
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
	for isFull := len(s.intervals) == cap(s.intervals); isFull; isFull = !s.canRefill() {
		s.markPregenerated() // Nothing is received before that.
		<-s.hasCapacity
	}
	s.intervals <- interval{offset, s.bodies, s.cluster.LastVersion()}
	s.bodies = nil
}

func (s *stream) canRefill() bool { return len(s.intervals) <= cap(s.intervals)-refillIntervals }

// observeReceive must follow each receive from intervals.
func (s *stream) observeReceive() {
	if s.canRefill() {
		select {
		case s.hasCapacity <- struct{}{}:
		default:
		}
	}
}

func (s *stream) close() {
	s.markPregenerated()
	close(s.intervals)
}

// deriveHeartbeatPhase returns a duration below heartbeatInterval.
func (s *stream) deriveHeartbeatPhase() time.Duration {
	return time.Duration(s.cluster.DeriveSeed() % uint64(heartbeatInterval))
}
