package apiserver

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	utilnet "k8s.io/apimachinery/pkg/util/net"
	"k8s.io/client-go/metadata"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/transport"
	"k8s.io/client-go/util/connrotation"
)

// An API server that freezes or loses power closes no connection, and client-go notices that only after 45 s.
const (
	// pingInterval is how long a connection may receive nothing before it sends an HTTP/2 ping.
	pingInterval = 150 * time.Millisecond
	// silenceTimeout is how long a pool may receive nothing before a new connection is tried. That closes nothing unless it is answered first.
	silenceTimeout = 400 * time.Millisecond
	// pingTimeout closes the connection, so that the load balancer can select another server. A slow request does not delay a ping.
	pingTimeout = 1350 * time.Millisecond
	dialTimeout = 5 * time.Second
)

// connectionPool has connections of its own.
type connectionPool struct {
	dialer         *connrotation.Dialer
	transport      http.RoundTripper
	metadataClient metadata.Interface
	// hasPings is set while the server speaks HTTP/2. Otherwise silence is no sign of a failure.
	hasPings     atomic.Bool
	isSilent     atomic.Bool
	silenceTimer *time.Timer
}

// monitoredConnection restarts the silenceTimer of its pool whenever it receives data.
type monitoredConnection struct {
	net.Conn
	pool *connectionPool
}

func (c monitoredConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.pool.silenceTimer.Reset(silenceTimeout)
		c.pool.isSilent.Store(false)
	}
	return count, err
}

// newConnectionPool returns a pool that closes a connection that is silent. It calls reportSilence earlier, after silenceTimeout.
func newConnectionPool(config *rest.Config, reportSilence func()) (*connectionPool, error) {
	config = rest.CopyConfig(config)
	pool := &connectionPool{}
	pool.silenceTimer = time.AfterFunc(silenceTimeout, func() {
		if pool.hasPings.Load() {
			pool.isSilent.Store(true)
			reportSilence()
		}
	})
	pool.dialer = connrotation.NewDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return monitoredConnection{connection, pool}, nil
	})
	// client-go shares a transport between equal configurations, unless they have a dialer.
	config.Dial = pool.dialer.DialContext
	config.WrapTransport = transport.Wrappers(func(base http.RoundTripper) http.RoundTripper {
		inner := base
		for wrapper, isWrapper := inner.(utilnet.RoundTripperWrapper); isWrapper; wrapper, isWrapper = inner.(utilnet.RoundTripperWrapper) {
			inner = wrapper.WrappedRoundTripper()
		}
		inner.(*http.Transport).HTTP2 = &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout}
		return base
	}, config.WrapTransport)
	httpClient, err := rest.HTTPClientFor(config)
	if err != nil {
		return nil, err
	}
	pool.transport = httpClient.Transport
	pool.metadataClient, err = metadata.NewForConfigAndClient(config, httpClient)
	return pool, err
}
