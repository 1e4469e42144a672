package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/tcp"
)

const (
	// maxQueuedBytes is the queue size of one peer and lane at which further messages are dropped.
	maxQueuedBytes = 128 << 20
	// extraConnectionCount connections join the checkpoint lane while it carries large messages. Packet loss limits
	// the rate of each TCP connection separately; journal/peer-transport.md has the figures.
	extraConnectionCount = 7
	// A connection may go unacknowledged for Options.Timeout and timeoutRoundTripCount times the duration of its dial, in
	// which TCP repairs a loss. That at most doubles the timeout.
	timeoutRoundTripCount = 5
)

var errIdle = errors.New("the connection is idle")

// sender owns the queue and the connections of one peer and lane.
type sender struct {
	network       *Network
	peer, address string
	lane          platform.Lane
	// wakeup signals a queued message, and demand a large one.
	wakeup, demand chan struct{}
	buffers        sync.Pool

	mutex       sync.Mutex
	queue       [][]byte
	queuedBytes int
}

func (n *Network) startSender(ctx context.Context, peer, address string, lane platform.Lane) *sender {
	s := &sender{network: n, peer: peer, address: address, lane: lane, wakeup: make(chan struct{}, 1), demand: make(chan struct{})}
	n.goroutines.Go(func() { s.run(ctx) })
	if lane == platform.LaneCheckpoint {
		for range extraConnectionCount {
			n.goroutines.Go(func() { s.runOnDemand(ctx) })
		}
	}
	return s
}

func trySignal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// copyMessage returns a copy of message, in a recycled buffer if it is large. Serving a checkpoint would otherwise
// allocate its whole size, and the garbage collections would delay the alerts.
func (s *sender) copyMessage(message []byte) []byte {
	if len(message) >= bufferBytes {
		if buffer, found := s.buffers.Get().(*[]byte); found {
			return append((*buffer)[:0], message...)
		}
	}
	return slices.Clone(message)
}

// recycleBuffer takes a message that has been written.
func (s *sender) recycleBuffer(message []byte) {
	if s.lane == platform.LaneCheckpoint && len(message) >= bufferBytes {
		s.buffers.Put(new(message))
	}
}

func (s *sender) enqueue(message []byte) {
	if s.lane == platform.LaneCheckpoint {
		message = s.copyMessage(message)
	}
	s.mutex.Lock()
	if s.queuedBytes < maxQueuedBytes {
		s.queue = append(s.queue, message)
		s.queuedBytes += len(message) + messageOverheadBytes
	}
	s.mutex.Unlock()
	trySignal(s.wakeup)
	if len(message) >= bufferBytes {
		trySignal(s.demand)
	}
}

// dequeue removes messages until they reach maxBytes, and leaves the others to the next free connection.
func (s *sender) dequeue(maxBytes int) (messages [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for remainingBytes := s.queuedBytes - maxBytes; len(s.queue) > 0 && s.queuedBytes > remainingBytes; s.queue = s.queue[1:] {
		s.queuedBytes -= len(s.queue[0]) + messageOverheadBytes
		messages, s.queue[0] = append(messages, s.queue[0]), nil
	}
	if len(s.queue) > 0 {
		trySignal(s.wakeup)
	}
	return messages
}

// runOnDemand opens a connection for each burst of large messages. The permanent connection reports failures.
func (s *sender) runOnDemand(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.demand:
			_ = s.runConnection(ctx, idleTimeoutFactor*pingsPerTimeout)
		}
	}
}

// run keeps a connection open until ctx ends.
func (s *sender) run(ctx context.Context) {
	failureLog := rate.Sometimes{Interval: logInterval}
	for {
		err := s.runConnection(ctx, math.MaxInt)
		if ctx.Err() != nil {
			return
		}
		if s.lane == platform.LaneConsensus {
			failureLog.Do(func() {
				s.network.options.Logger.Warn("no connection to peer", "peer", s.peer, "address", s.address, "error", err)
			})
		}
		s.dequeue(math.MaxInt) // A backlog of stale messages would delay the new ones after reconnecting.
		time.Sleep(retryDelay)
	}
}

// runConnection dials and sends until the connection fails or has carried maxIdlePings pings in a row.
func (s *sender) runConnection(ctx context.Context, maxIdlePings int) error {
	startTime := time.Now()
	socket, err := tcp.NewDialer(s.network.options.Timeout).DialContext(ctx, "tcp", s.address)
	if err != nil {
		return err
	}
	timeout := s.network.options.Timeout + min(timeoutRoundTripCount*time.Since(startTime), s.network.options.Timeout)
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { socket.Close() })
	group.Go(func() error {
		connection, err := s.network.sendHello(socket, s.peer, s.lane)
		if err != nil {
			return err
		}
		group.Go(func() error { return readAcknowledgements(connection, timeout) })
		return s.writeMessages(ctx, connection, maxIdlePings)
	})
	return group.Wait()
}

// readAcknowledgements fails once the peer has read nothing for the timeout. TCP alone would keep retransmitting with
// exponential backoff, and so stay silent for seconds after a partition has healed.
func readAcknowledgements(connection net.Conn, timeout time.Duration) error {
	buffer := make([]byte, 64)
	for {
		if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
			return err
		}
		if _, err := connection.Read(buffer); err != nil {
			return fmt.Errorf("wait for an acknowledgement: %w", err)
		}
	}
}

func (s *sender) writeMessages(ctx context.Context, connection net.Conn, maxIdlePings int) error {
	writer := bufio.NewWriterSize(connection, bufferBytes)
	pingInterval := s.network.options.Timeout / pingsPerTimeout
	pings := time.NewTicker(pingInterval)
	defer pings.Stop()
	for idlePings := 0; idlePings < maxIdlePings; idlePings++ {
		var messages [][]byte
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-pings.C:
			messages = [][]byte{nil}
		case <-s.wakeup:
			messages, idlePings = s.dequeue(bufferBytes), 0
			if len(messages) > 0 {
				pings.Reset(pingInterval) // The peer acknowledges messages too.
			}
		}
		for _, message := range messages {
			if err := writeFrame(writer, message); err != nil {
				return err
			}
			s.recycleBuffer(message)
		}
		if err := writer.Flush(); err != nil {
			return err
		}
	}
	return errIdle
}
