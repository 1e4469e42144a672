package apiserver

import (
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"
)

// freezableListener makes the connections that it has accepted silent, as a power loss does.
type freezableListener struct {
	net.Listener
	freezeCount atomic.Int64
}

type freezableConnection struct {
	net.Conn
	isFrozen func() bool
}

func (l *freezableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	freezeCount := l.freezeCount.Load()
	return freezableConnection{connection, func() bool { return l.freezeCount.Load() > freezeCount }}, err
}

func (c freezableConnection) Write(content []byte) (int, error) {
	if c.isFrozen() {
		return len(content), nil
	}
	return c.Conn.Write(content)
}

func TestSilentConnectionIsReplacedWithinOneProbe(t *testing.T) {
	server := httptest.NewUnstartedServer(&cacheState{cacheRevision: 5, etcdRevision: 5})
	listener := &freezableListener{Listener: server.Listener}
	server.Listener, server.EnableHTTP2 = listener, true
	server.StartTLS()
	defer server.Close()
	source, err := New(&rest.Config{Host: server.URL, TLSClientConfig: rest.TLSClientConfig{Insecure: true}})
	require.NoError(t, err)
	for range 2 {
		_, err = source.ReadRevision(t.Context())
		require.NoError(t, err)
		listener.freezeCount.Add(1)
	}
}

func TestSilentConnectionIsReplacedBeforeItsPingTimesOut(t *testing.T) {
	server := httptest.NewUnstartedServer(&cacheState{cacheRevision: 5, etcdRevision: 5})
	listener := &freezableListener{Listener: server.Listener}
	server.Listener, server.EnableHTTP2 = listener, true
	server.StartTLS()
	defer server.Close()

	// If this process stalls for a second, the ping's timeout closes the connection first. That attempt is repeated.
	for deadline := time.Now().Add(time.Minute); ; {
		source, err := New(&rest.Config{Host: server.URL, TLSClientConfig: rest.TLSClientConfig{Insecure: true}})
		require.NoError(t, err)
		if _, err = source.ReadRevision(t.Context()); err == nil && !source.transport.isChecking.Load() {
			// No request or check is pending, and the ping's timeout changes no pool.
			previousCount := source.transport.failureCount.Load()
			listener.freezeCount.Add(1)
			time.Sleep(pingInterval + pingTimeout)
			if source.transport.failureCount.Load() > previousCount {
				return
			}
		}
		require.True(t, time.Now().Before(deadline), "no silent connection was replaced; the last read has returned the error %v", err)
	}
}

func TestIdleConnectionWithoutPingsIsNotSilent(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(&cacheState{cacheRevision: 5, etcdRevision: 5})
	defer server.Close()
	source, err := New(&rest.Config{Host: server.URL, TLSClientConfig: rest.TLSClientConfig{Insecure: true}})
	require.NoError(t, err)
	_, err = source.ReadRevision(t.Context())
	require.NoError(t, err)
	require.Never(t, source.transport.pools[0].isSilent.Load, 2*silenceTimeout, 10*time.Millisecond)
}
