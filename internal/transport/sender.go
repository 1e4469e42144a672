package transport

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/internal/platform"
)

// maxQueuedBytes is the queue size of one peer and lane at which further messages are dropped.
const maxQueuedBytes = 128 << 20

// sender owns the queue and the connection of one peer and lane.
type sender struct {
	network       *Network
	peer, address string
	lane          platform.Lane
	wakeup        chan struct{}

	mutex       sync.Mutex
	queue       [][]byte
	queuedBytes int
}

func (s *sender) enqueue(message []byte) {
	s.mutex.Lock()
	if s.queuedBytes < maxQueuedBytes {
		s.queue = append(s.queue, message)
		s.queuedBytes += len(message) + messageOverheadBytes
	}
	s.mutex.Unlock()
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func (s *sender) takeQueue() [][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	messages := s.queue
	s.queue, s.queuedBytes = nil, 0
	return messages
}

// run keeps a connection open until ctx ends.
func (s *sender) run(ctx context.Context) {
	failureLog := rate.Sometimes{Interval: logInterval}
	for {
		err := s.runConnection(ctx)
		if ctx.Err() != nil {
			return
		}
		if s.lane == platform.LaneConsensus {
			failureLog.Do(func() {
				s.network.options.Logger.Warn("no connection to peer", "peer", s.peer, "address", s.address, "error", err)
			})
		}
		s.takeQueue() // A backlog of stale messages would delay the new ones after reconnecting.
		time.Sleep(retryDelay)
	}
}

func (s *sender) runConnection(ctx context.Context) error {
	dialer := net.Dialer{Timeout: s.network.options.Timeout}
	socket, err := dialer.DialContext(ctx, "tcp", s.address)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { socket.Close() })
	group.Go(func() error {
		connection, err := s.network.sendHello(socket, s.peer, s.lane)
		if err != nil {
			return err
		}
		group.Go(func() error { return s.readAcknowledgements(connection) })
		return s.writeMessages(ctx, connection)
	})
	return group.Wait()
}

// readAcknowledgements fails once the peer has read nothing for the timeout. TCP alone would keep retransmitting with
// exponential backoff, and so stay silent for seconds after a partition has healed.
func (s *sender) readAcknowledgements(connection net.Conn) error {
	buffer := make([]byte, 64)
	for {
		if err := connection.SetReadDeadline(time.Now().Add(s.network.options.Timeout)); err != nil {
			return err
		}
		if _, err := connection.Read(buffer); err != nil {
			return fmt.Errorf("wait for an acknowledgement: %w", err)
		}
	}
}

func (s *sender) writeMessages(ctx context.Context, connection net.Conn) error {
	writer := bufio.NewWriterSize(connection, bufferBytes)
	pings := time.NewTicker(s.network.options.Timeout / pingsPerTimeout)
	defer pings.Stop()
	for {
		var messages [][]byte
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-pings.C:
			messages = [][]byte{nil}
		case <-s.wakeup:
			messages = s.takeQueue()
		}
		for _, message := range messages {
			if err := writeFrame(writer, message); err != nil {
				return err
			}
		}
		if err := writer.Flush(); err != nil {
			return err
		}
	}
}
