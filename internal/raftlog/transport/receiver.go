package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/sync/semaphore"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const (
	maxConnectionCount = 512
	// maxUndeliveredBytes limits the messages of one lane that wait for the loop.
	maxUndeliveredBytes = 2 * platform.MaxMessageBytes
	// idleTimeoutFactor times Options.Timeout is how long an accepted connection may stay silent.
	idleTimeoutFactor = 10
)

func (n *Network) acceptConnections() {
	var budgets [platform.LaneCount]*semaphore.Weighted
	for lane := range budgets {
		budgets[lane] = semaphore.NewWeighted(maxUndeliveredBytes)
	}
	listener := netutil.LimitListener(n.options.Listener, maxConnectionCount)
	for n.ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			time.Sleep(retryDelay)
			continue
		}
		n.goroutines.Go(func() {
			ctx, cancel := context.WithCancel(n.ctx)
			defer cancel()
			context.AfterFunc(ctx, func() { socket.Close() })
			n.receiveMessages(socket, budgets)
		})
	}
}

// receiveMessages delivers the messages of connection until it fails. The dialing side logs failures and reconnects.
func (n *Network) receiveMessages(connection net.Conn, budgets [platform.LaneCount]*semaphore.Weighted) {
	if n.options.ServerTLS != nil {
		connection = tls.Server(connection, n.options.ServerTLS)
	}
	source, err := n.receiveHello(connection)
	if err != nil {
		n.refusalLog.Do(func() {
			n.options.Logger.Warn("refused a peer connection", "address", connection.RemoteAddr(), "error", err)
		})
		return
	}
	budget := budgets[source.Lane]
	reader := bufio.NewReaderSize(&acknowledgingReader{connection: connection, timeout: n.options.Timeout}, bufferBytes)
	for {
		message, err := readFrame(reader, platform.MaxMessageBytes)
		if err != nil || n.isOtherCell(source.CellID) {
			return
		}
		if len(message) == 0 {
			continue
		}
		cost := int64(len(message) + messageOverheadBytes)
		if budget.Acquire(n.ctx, cost) != nil {
			return
		}
		n.loop.Dispatch(func() {
			budget.Release(cost)
			n.deliverMessage(source, message)
		})
	}
}

func (n *Network) deliverMessage(source hello, message []byte) {
	n.mutex.RLock()
	handler := n.handlers[source.Lane]
	n.mutex.RUnlock()
	if handler != nil {
		handler(source.From, message)
	}
}

// acknowledgingReader answers incoming bytes with one byte, at most twice per ping interval. It acknowledges bytes
// rather than messages, so that a large message on a slow link does not look like a dead connection.
type acknowledgingReader struct {
	connection     net.Conn
	timeout        time.Duration
	acknowledgedAt time.Time
}

func (r *acknowledgingReader) Read(buffer []byte) (int, error) {
	if now := time.Now(); now.Sub(r.acknowledgedAt) >= r.timeout/(2*pingsPerTimeout) {
		r.acknowledgedAt = now
		if err := r.connection.SetDeadline(now.Add(idleTimeoutFactor * r.timeout)); err != nil {
			return 0, err
		}
		if _, err := r.connection.Write([]byte{0}); err != nil {
			return 0, err
		}
	}
	return r.connection.Read(buffer)
}
