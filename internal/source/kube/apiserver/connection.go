package apiserver

import (
	"net"
	"net/http"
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
	pingInterval = 500 * time.Millisecond
	// pingTimeout closes the connection, so that the load balancer can select another server. A slow request does not delay a ping.
	pingTimeout = time.Second
	dialTimeout = 5 * time.Second
)

// connectionPool has connections of its own.
type connectionPool struct {
	dialer         *connrotation.Dialer
	transport      http.RoundTripper
	metadataClient metadata.Interface
}

// newConnectionPool returns a pool that closes a connection that is silent.
func newConnectionPool(config *rest.Config) (*connectionPool, error) {
	config = rest.CopyConfig(config)
	pool := &connectionPool{dialer: connrotation.NewDialer((&net.Dialer{Timeout: dialTimeout}).DialContext)}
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
