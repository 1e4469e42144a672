package notify

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// droppingConnection discards what is written to it while isDropped is set.
type droppingConnection struct {
	net.Conn
	isDropped *atomic.Bool
}

func (c droppingConnection) Write(data []byte) (int, error) {
	if c.isDropped.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestDroppedHTTP2ConnectionIsReplaced(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.Header().Set("Protocol", r.Proto) }))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	defer server.CloseClientConnections()

	transport := NewHTTPTransport("")
	pool := transport.client.Transport.(*http.Transport)
	pool.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	pool.ForceAttemptHTTP2 = true
	if pool.HTTP2 != nil {
		pool.HTTP2.SendPingTimeout /= 10
		pool.HTTP2.PingTimeout /= 10
	}
	var isDropped atomic.Bool
	pool.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil || isDropped.Load() {
			return connection, err
		}
		return droppingConnection{connection, &isDropped}, nil
	}
	// The requests overlap, as retries do, so the connection is never idle.
	waitForReply := func() {
		var hasReply atomic.Bool
		require.Eventually(t, func() bool {
			transport.Send(Request{URL: server.URL, Body: []byte("[]")}, func(reply Reply) {
				hasReply.CompareAndSwap(false, reply.Header.Get("Protocol") == "HTTP/2.0")
			})
			return hasReply.Load()
		}, 30*time.Second, 250*time.Millisecond)
	}
	waitForReply()
	isDropped.Store(true)
	waitForReply()
}
