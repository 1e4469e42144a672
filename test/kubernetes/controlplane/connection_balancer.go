//go:build kubernetes

package controlplane

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/util/wait"
)

const (
	healthCheckInterval = 500 * time.Millisecond
	healthCheckTimeout  = 2 * time.Second
)

// Backend is an API server behind a TCP load balancer.
type Backend struct {
	*ControlPlane
	isReady atomic.Bool
	// powerLossCount makes the connections from before a power loss silent.
	powerLossCount atomic.Int64
}

// StartConnectionBalancer starts a second API server, and a TCP load balancer that gives each connection to the next server that
// passes its health check. It returns c with the balancer's address.
func (c *ControlPlane) StartConnectionBalancer() (balanced *ControlPlane, backends []*Backend) {
	backends = []*Backend{{ControlPlane: c}, {ControlPlane: c.startSecondServer()}}
	for _, backend := range backends {
		backend.isReady.Store(true)
		go wait.UntilWithContext(c.t.Context(), backend.checkHealth, healthCheckInterval)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	go func() {
		for index := 0; ; index++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			backend := backends[index%len(backends)]
			if !backend.isReady.Load() {
				backend = backends[(index+1)%len(backends)]
			}
			go backend.forwardConnection(client)
		}
	}()
	return c.copyWithHost("https://" + listener.Addr().String()), backends
}

func (b *Backend) checkHealth(ctx context.Context) {
	b.isReady.Store(b.Client.CoreV1().RESTClient().Get().AbsPath("/readyz").MaxRetries(0).Timeout(healthCheckTimeout).Do(ctx).Error() == nil)
}

func (b *Backend) forwardConnection(client net.Conn) {
	defer client.Close()
	powerLossCount := b.powerLossCount.Load()
	server, err := net.Dial("tcp", strings.TrimPrefix(b.Config.Host, "https://"))
	if err != nil {
		return
	}
	defer server.Close()
	go func() {
		_, _ = io.Copy(server, client) // Either end may close.
		server.Close()
	}()
	_, _ = io.Copy(client, server)
	if b.powerLossCount.Load() > powerLossCount {
		_, _ = io.Copy(io.Discard, client)
	}
}

// CutPower kills the API server without closing the connections of the balancer's clients.
func (b *Backend) CutPower() {
	b.powerLossCount.Add(1)
	b.APIServer.Kill()
}

// WaitUntilBalanced waits until the balancer gives the API server connections.
func (b *Backend) WaitUntilBalanced() {
	b.WaitUntilReady()
	WaitForSuccess(b.t, func() error {
		if !b.isReady.Load() {
			return errors.New("the API server fails its health check")
		}
		return nil
	})
}
