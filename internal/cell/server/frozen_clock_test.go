package server

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/node"
)

// The proofs of a testNode always look new, as they do after a freeze that has stopped the clock too.
func TestStatusTrustsNoProofFromBeforeTheRequest(t *testing.T) {
	s := startServer(t, Options{})
	var isConfirmed atomic.Bool
	s.node.setInterceptor(func(method string, call func() error) error {
		defer isConfirmed.CompareAndSwap(false, method == "ConfirmRead")
		return call()
	})
	startedAt := time.Now()
	_, err := s.client.Status(t.Context())
	require.NoError(t, err)
	require.True(t, isConfirmed.Load() || time.Since(startedAt) >= maxReadProofAge)

	s.node.setInterceptor(func(string, func() error) error { return node.ErrUnavailable })
	startedAt = time.Now()
	_, err = s.client.Status(t.Context())
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startedAt), maxReadProofAge)
}
