package server

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/bits"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/actionstream"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

const (
	// streamedBatchOverheadBytes is about the memory of an open batch besides its actions.
	streamedBatchOverheadBytes = 2 << 10
	// commitGoroutineBytes is about the stack of the goroutine that commits a batch with a lease, or of a new cluster in a fleet.
	commitGoroutineBytes = 12 << 10
)

// maxKeptReplyBytes bounds the buffer that a stream keeps between two writes.
const maxKeptReplyBytes = 1 << 10

// actionStream is a connection that carries batches as frames. Each is handled as a POST of its own would be, at a
// fraction of the CPU time (journal/latency.md). The handler's goroutine reads. A second one exists only while there are
// replies to write, so a quiet source costs one goroutine.
type actionStream struct {
	server     *Server
	connection net.Conn
	reader     *bufio.Reader
	route      route
	// authorized is the upgrade request as it was last authorized. Only the reader uses it.
	authorized *http.Request
	// readContext ends when the stream has no further frame.
	readContext context.Context
	// Each frame holds one of openSlots until its reply is written, which bounds outcomes.
	openSlots *semaphore.Weighted
	// readDeadline is that of the connection, and belongs to the reader.
	readDeadline time.Time
	// mutex guards outcomes and isWriting. spareOutcomes and replies are buffers of the writer.
	mutex                   sync.Mutex
	outcomes, spareOutcomes []frameOutcome
	isWriting               bool
	replies                 []byte
	awaitsLeadership        atomic.Bool
	// term is that of the token in the reply to the upgrade, or 0.
	term uint64
}

type frameOutcome struct {
	id  uint32
	err error
}

func (s *Server) getActionStream(w http.ResponseWriter, r *http.Request) error {
	if !strings.EqualFold(r.Header.Get("Upgrade"), actionstream.Protocol) {
		w.Header().Set("Upgrade", actionstream.Protocol)
		return newHTTPError(http.StatusUpgradeRequired, "the request needs the header Upgrade: %s", actionstream.Protocol)
	}
	connection, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(r.Context(), func() { connection.Close() })()
	readContext, endReading := context.WithCancel(r.Context())
	defer endReading()
	stream := &actionStream{
		server: s, connection: connection, reader: buffered.Reader, route: route{pattern: r.Pattern}, readContext: readContext, authorized: r,
		openSlots: semaphore.NewWeighted(actionstream.MaxOpenBatches),
	}
	reply := "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + actionstream.Protocol + "\r\n"
	if token, hasGrant := membership.ParseToken(w.Header().Get(api.HeaderGrant)); hasGrant {
		reply, stream.term = reply+api.HeaderGrant+": "+token.String()+"\r\n", token.Term
	}
	if former := w.Header().Get(api.HeaderFormerGrant); former != "" {
		reply += api.HeaderFormerGrant + ": " + former + "\r\n"
	}
	stream.write([]byte(reply + "\r\n"))
	for err == nil {
		err = stream.readFrame(w, r)
	}
	endReading()
	_ = stream.openSlots.Acquire(r.Context(), actionstream.MaxOpenBatches) // It fails only once no reply can be written.
	return nil
}

// readFrame reads one frame and starts to handle it. An error ends the stream.
func (a *actionStream) readFrame(w http.ResponseWriter, r *http.Request) error {
	// Moving a deadline moves a timer, which costs more than parsing an action.
	if deadline := time.Now().Add(idleTimeout); deadline.Sub(a.readDeadline) > time.Second {
		if err := a.setReadDeadline(deadline); err != nil {
			return err
		}
	}
	header, err := actionstream.ReadHeader(a.reader)
	_, isTooLarge := errors.AsType[*actionstream.SizeError](err)
	if err != nil && !isTooLarge {
		return err
	}
	if err := a.checkGrant(); err != nil {
		return err
	}
	if err := a.openSlots.Acquire(a.readContext, 1); err != nil {
		return err
	}
	if isTooLarge {
		a.reply(header, newHTTPError(http.StatusRequestEntityTooLarge, "%w", err))
		return err
	}
	r, refusal := a.authorizeFrame(w, r)
	if refusal == nil && header == (actionstream.Header{ID: header.ID, Flags: actionstream.FlagLeader}) {
		return a.startLeadershipRequest(header)
	}
	reserved := &reservation{budget: &a.server.bodyBudget}
	if refusal == nil {
		refusal = a.admitFrame(header, reserved)
	}
	if refusal != nil {
		a.reply(header, refusal)
		_, err := a.reader.Discard(int(header.PayloadBytes))
		return err
	}
	return a.startBatch(r, header, reserved)
}

// authorizeFrame returns upgrade with its current token, which can be revoked or lose clusters while the stream is open.
func (a *actionStream) authorizeFrame(w http.ResponseWriter, upgrade *http.Request) (*http.Request, error) {
	if token := getToken(a.authorized); token != nil && a.server.options.Tokens.IsUnchanged(token) {
		return a.authorized, nil
	}
	authorized, err := a.server.authorizeRequest(w, upgrade, accessWrite)
	if err == nil {
		a.authorized = authorized
	}
	return authorized, err
}

// startLeadershipRequest replies once the node leads. A second open request ends the stream.
func (a *actionStream) startLeadershipRequest(header actionstream.Header) error {
	if a.awaitsLeadership.Swap(true) {
		refusal := newHTTPError(http.StatusBadRequest, "the stream already has an unanswered leadership request")
		a.reply(header, refusal)
		return refusal
	}
	go func() {
		if a.server.node.WaitForControlLeadership(a.readContext) != nil {
			a.openSlots.Release(1)
			return
		}
		a.awaitsLeadership.Store(false)
		a.reply(header, nil)
	}()
	return nil
}

// admitFrame reserves the memory of a frame, or returns the reason why it is refused.
func (a *actionStream) admitFrame(header actionstream.Header, reserved *reservation) error {
	if header.Flags != 0 || header.IntervalMilliseconds != 0 || uint32(header.Code) > header.PayloadBytes {
		return newHTTPError(http.StatusBadRequest, "a frame of %d bytes has flags %d, an interval of %d and a lease holder of %d bytes: expected no flags, no interval, and a holder within the frame",
			header.PayloadBytes, header.Flags, header.IntervalMilliseconds, header.Code)
	}
	if err := a.server.node.CheckOverload(); err != nil {
		return err
	}
	return reserved.grow(int64(header.PayloadBytes) + streamedBatchOverheadBytes)
}

// startBatch reads the payload of a batch and starts to commit it. It releases reserved once that has ended.
func (a *actionStream) startBatch(r *http.Request, header actionstream.Header, reserved *reservation) error {
	isStarted := false
	defer func() {
		if !isStarted {
			reserved.release()
			a.openSlots.Release(1)
		}
	}()
	buffer, err := a.readPayload(header)
	if err != nil {
		return err
	}
	finish := func(err error) {
		reserved.release()
		a.reply(header, a.withholdAcknowledgement(err))
	}
	leaseHolder := string((*buffer)[:header.Code])
	request, err := encodeFrame((*buffer)[header.Code:header.PayloadBytes], reserved)
	if err == nil {
		recycleBuffer(buffer) // An error may refer to it.
	}
	isEmpty := err == nil && request.CountActions() == 0
	// The check of a lease blocks, as do the assignment of a new cluster and the start of a timeline.
	needsLeaseCheck := err == nil && !isEmpty && leaseHolder != ""
	if err == nil && !isEmpty && !needsLeaseCheck {
		err = a.server.commitActionsAsync(r, request, finish)
	}
	switch {
	case needsLeaseCheck || errors.Is(err, fleet.ErrUnassigned) || errors.Is(err, errStartingTimeline):
		if err := reserved.grow(commitGoroutineBytes); err != nil {
			finish(err)
			break
		}
		go func() {
			defer a.recoverPanic(reserved)
			finish(a.server.commitActions(r, leaseHolder, request))
		}()
	case err != nil || isEmpty:
		finish(err)
	}
	isStarted = true
	return nil
}

func (a *actionStream) setReadDeadline(deadline time.Time) error {
	a.readDeadline = deadline
	return a.connection.SetReadDeadline(deadline)
}

// readPayload returns a buffer of bufferPools, whose start is the payload.
func (a *actionStream) readPayload(header actionstream.Header) (*[]byte, error) {
	if int(header.PayloadBytes) > a.reader.Buffered() {
		// A stalled upload must release its reservation.
		if err := a.setReadDeadline(time.Now().Add(bodyTimeout)); err != nil {
			return nil, err
		}
	}
	buffer := takeBuffer(bits.Len32(max(header.PayloadBytes, 1) - 1))
	_, err := io.ReadFull(a.reader, (*buffer)[:header.PayloadBytes])
	return buffer, err
}

// frameParsers bounds the frames that the process encodes at a time. The others wait blocked, because a burst of runnable
// goroutines delays the event loop and the log's writer beyond the election timeout (journal/ten-times-the-fleet.md).
var frameParsers = func() chan *action.Parser {
	parsers := make(chan *action.Parser, max(2, runtime.GOMAXPROCS(0)/4))
	for range cap(parsers) {
		parsers <- &action.Parser{}
	}
	return parsers
}()

// encodeFrame parses and encodes the actions of a frame.
func encodeFrame(body []byte, reserved *reservation) (request *ingest.Request, err error) {
	parser := <-frameParsers
	defer func() {
		if request == nil {
			parser = &action.Parser{} // The error may refer to the memory of the old one.
		}
		parser.Reset()
		frameParsers <- parser
	}()
	parser.Reserve = reserved.grow
	actions, err := parser.ParseBinary(body)
	if err != nil {
		return nil, err
	}
	return ingest.NewRequest(actions), nil
}

// recoverPanic ends only the stream, as net/http does for a handler. The client would otherwise stop every node in turn.
func (a *actionStream) recoverPanic(reserved *reservation) {
	if cause := recover(); cause != nil {
		a.server.options.Logger.Error("a streamed batch panicked", "cause", cause, "stack", string(debug.Stack()))
		reserved.release()
		a.openSlots.Release(1)
		a.connection.Close()
	}
}

// reply answers a frame that holds a slot. It is safe for concurrent use, and never blocks.
func (a *actionStream) reply(frame actionstream.Header, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.outcomes = append(a.outcomes, frameOutcome{frame.ID, err})
	if !a.isWriting {
		a.isWriting = true
		go a.writeReplies()
	}
}

// writeReplies runs until no outcome is left. The replies that are ready together share a write.
func (a *actionStream) writeReplies() {
	for outcomes := a.takeOutcomes(); len(outcomes) > 0; outcomes = a.takeOutcomes() {
		replies := a.replies[:0]
		for index, outcome := range outcomes {
			if replies = a.appendReply(replies, outcome); len(replies) >= actionstream.MaxPayloadBytes || index == len(outcomes)-1 {
				a.write(replies)
				replies = replies[:0]
			}
		}
		if cap(replies) <= maxKeptReplyBytes {
			a.replies = replies
		}
		clear(outcomes)
		a.spareOutcomes = outcomes[:0]
		a.openSlots.Release(int64(len(outcomes)))
	}
}

// takeOutcomes ends the writer's run if there are none.
func (a *actionStream) takeOutcomes() []frameOutcome {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	outcomes := a.outcomes
	if a.isWriting = len(outcomes) > 0; a.isWriting {
		a.outcomes, a.spareOutcomes = a.spareOutcomes, nil
	}
	return outcomes
}

func (a *actionStream) appendReply(replies []byte, outcome frameOutcome) []byte {
	interval := a.server.pacer.recordBatch(time.Now())
	header := actionstream.Header{ID: outcome.id, Code: http.StatusOK, IntervalMilliseconds: uint8(interval.Milliseconds())}
	if a.server.node.IsControlLeader() {
		header.Flags = actionstream.FlagLeader
	}
	if a.server.hasArchive() {
		header.Flags |= actionstream.FlagArchive
	}
	var payload []byte
	if outcome.err != nil {
		code, document := a.server.describeError(a.route.pattern, outcome.err)
		header.Code = uint16(code)
		payload, _ = json.Marshal(document) // An api.Error always encodes.
		if len(payload) > actionstream.MaxPayloadBytes {
			payload, _ = json.Marshal(api.Error{Message: "the reply is too large for a frame: post the batch"})
			header.Code = http.StatusMisdirectedRequest
		}
	}
	header.PayloadBytes = uint32(len(payload))
	a.server.countRequest(a.route, int(header.Code))
	return append(actionstream.AppendHeader(replies, header), payload...)
}

// write closes the connection if it fails, which ends the reader too.
func (a *actionStream) write(data []byte) {
	_ = a.connection.SetWriteDeadline(time.Now().Add(writeTimeout)) // Write fails too.
	if _, err := a.connection.Write(data); err != nil {
		a.connection.Close()
	}
}
