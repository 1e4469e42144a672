package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/actionstream"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

// upgradeRetryDelay is how long batches are posted to a node that has refused the upgrade.
const upgradeRetryDelay = 10 * time.Second

var errStreamClosed = errors.New("the stream of actions is closed")

// actionStream is one connection to a node that carries many batches at a time.
type actionStream struct {
	connection io.ReadWriteCloser
	writeMutex sync.Mutex
	// grant is that of the reply to the upgrade. It is zero if that had none.
	grant membership.Token
	// ctx ends when the stream is closed. Its cause is the reason.
	ctx   context.Context
	close context.CancelCauseFunc

	mutex  sync.Mutex
	lastID uint32
	// replies has a buffered channel for each unanswered batch.
	replies map[uint32]chan streamReply
}

type streamReply struct {
	actionstream.Header
	payload []byte
}

// streamSlot holds the stream of a node. The zero value is empty.
type streamSlot struct {
	mutex   sync.Mutex
	opening *streamOpening
}

// streamOpening is one attempt to open a stream. The other fields are set before done is closed.
type streamOpening struct {
	done chan struct{}
	// stream and err are both nil if the node, or a proxy before it, has answered without an upgrade.
	stream  *actionStream
	err     error
	endedAt time.Time
}

func (o *streamOpening) isDone() bool {
	select {
	case <-o.done:
		return true
	default:
		return false
	}
}

func (o *streamOpening) isObsolete() bool {
	switch {
	case !o.isDone():
		return false
	case o.stream != nil:
		return o.stream.ctx.Err() != nil
	default:
		return o.err != nil || time.Since(o.endedAt) > upgradeRetryDelay
	}
}

// waitForStream returns the open stream, or nil if batches must be posted. All callers wait for one connection, so a
// slow node gets no burst of handshakes that would slow it further.
func (s *streamSlot) waitForStream(ctx context.Context, c *Client, server string) (*actionStream, error) {
	s.mutex.Lock()
	if s.opening == nil || s.opening.isObsolete() {
		started := &streamOpening{done: make(chan struct{})}
		s.opening = started
		go func() {
			started.stream, started.err = c.openStream(server)
			started.endedAt = time.Now()
			close(started.done)
		}()
	}
	opening := s.opening
	s.mutex.Unlock()
	select {
	case <-opening.done:
		return opening.stream, opening.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// closeStream fails the unanswered batches, which their senders then retry.
func (s *streamSlot) closeStream() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.opening != nil && s.opening.isDone() && s.opening.stream != nil {
		s.opening.stream.close(errStreamClosed)
	}
}

// openStream returns neither a stream nor an error for any reply but an upgrade. A post then gets the reason.
func (c *Client) openStream(server string) (*actionStream, error) {
	ctx, cancel := context.WithTimeout(context.Background(), sendTimeout)
	defer cancel()
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {actionstream.Protocol}}
	response, err := c.openReply(ctx, server, &request{method: http.MethodGet, path: actionstream.Path, header: header})
	if GetStatusCode(err) != 0 {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	connection, isUpgraded := response.Body.(io.ReadWriteCloser)
	if !isUpgraded {
		response.Body.Close()
		return nil, nil
	}
	stream := &actionStream{connection: connection, replies: map[uint32]chan streamReply{}}
	stream.grant, _ = membership.ParseToken(response.Header.Get(api.HeaderGrant))
	stream.ctx, stream.close = context.WithCancelCause(context.Background())
	context.AfterFunc(stream.ctx, func() { connection.Close() })
	go func() { stream.close(stream.readReplies()) }()
	return stream, nil
}

func (s *actionStream) readReplies() error {
	reader := bufio.NewReader(s.connection)
	for {
		header, err := actionstream.ReadHeader(reader)
		if err != nil {
			return err
		}
		reply := streamReply{header, make([]byte, header.PayloadBytes)}
		if _, err := io.ReadFull(reader, reply.payload); err != nil {
			return err
		}
		s.mutex.Lock()
		if waiter := s.replies[header.ID]; waiter != nil {
			waiter <- reply
			delete(s.replies, header.ID)
		}
		s.mutex.Unlock()
	}
}

// isStreamable reports whether batch, sent with ctx, fits a frame. A stream has the token of the client's options.
func isStreamable(ctx context.Context, batch *Batch) bool {
	return len(batch.Body)+len(batch.LeaseHolder) < minBulkBytes && !batch.Compressed && batch.expectedGrant == "" &&
		cmp.Or(batch.Encoding, EncodingBinary) == EncodingBinary && ctx.Value(tokenKey{}) == nil
}

// exchangeBatch returns the reply to batch. A timeout closes the stream, because TCP's backoff can keep a connection
// silent long after a partition has healed.
func (s *actionStream) exchangeBatch(ctx context.Context, batch *Batch, timeout time.Duration) (streamReply, error) {
	defer time.AfterFunc(timeout, func() { s.close(fmt.Errorf("no reply within %s", timeout)) }).Stop()
	header := actionstream.Header{Code: uint16(len(batch.LeaseHolder)), PayloadBytes: uint32(len(batch.LeaseHolder) + len(batch.Body))}
	return s.exchangeFrame(ctx, header, batch)
}

// waitForLeadership reports whether the node has become the leader before the stream ended.
func (s *actionStream) waitForLeadership() bool {
	reply, err := s.exchangeFrame(context.Background(), actionstream.Header{Flags: actionstream.FlagLeader}, &Batch{})
	return err == nil && reply.Code == http.StatusOK
}

// exchangeFrame sends batch under header, to which it gives an ID, and returns the reply.
func (s *actionStream) exchangeFrame(ctx context.Context, header actionstream.Header, batch *Batch) (streamReply, error) {
	waiter := make(chan streamReply, 1)
	s.mutex.Lock()
	s.lastID++
	header.ID = s.lastID
	s.replies[header.ID] = waiter
	s.mutex.Unlock()

	frame := actionstream.AppendHeader(make([]byte, 0, actionstream.HeaderBytes+header.PayloadBytes), header)
	frame = append(append(frame, batch.LeaseHolder...), batch.Body...)
	s.writeMutex.Lock()
	_, err := s.connection.Write(frame)
	s.writeMutex.Unlock()
	if err != nil {
		s.close(err)
	}
	select {
	case reply := <-waiter:
		return reply, nil
	case <-s.ctx.Done():
		return streamReply{}, context.Cause(s.ctx)
	case <-ctx.Done():
		return streamReply{}, ctx.Err()
	}
}

// attemptBatch is attemptRequest on the stream of n.
func (s *actionStream) attemptBatch(ctx context.Context, p *nodePool, n *node, r *request) (*replyBody, error) {
	startTime := time.Now()
	reply, err := s.exchangeBatch(ctx, r.streamableBatch, r.timeout)
	if err == nil && p.client.grants.isOutdated(s.grant) {
		err = errEarlierTerm
		s.close(err) // The next upgrade carries the later token.
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", n.url, err)
	}
	// A follower that gets only hedges knows nothing of the leader's load.
	if leader := p.findHealthyLeader(); leader == nil || leader == n {
		p.batchInterval.Store(int64(time.Duration(reply.IntervalMilliseconds) * time.Millisecond))
	}
	if reply.Code != http.StatusOK {
		return nil, newStatusError(n.url, int(reply.Code), reply.payload)
	}
	return &replyBody{
		node: n, latency: time.Since(startTime), leaderHeader: strconv.FormatBool(reply.Flags&actionstream.FlagLeader != 0),
		grant: s.grant, hasArchive: reply.Flags&actionstream.FlagArchive != 0, cancel: func() {}, closer: http.NoBody,
	}, nil
}
