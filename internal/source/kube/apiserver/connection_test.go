package apiserver

import (
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"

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
