package server

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

func TestActionsOfFormerLeaseHolderAreRefused(t *testing.T) {
	s := startServer(t, Options{})
	for generation, holder := range []string{"former", "current"} {
		_, err := s.client.SwapLease(t.Context(), "eu-1", api.Lease{Generation: uint64(generation), Holder: holder})
		require.NoError(t, err)
	}
	lines := formatOvercommit("eu-1@2", 1)
	requireReply(t, s.postActions(lines, api.HeaderLeaseHolder, "former"), http.StatusServiceUnavailable, "does not hold the lease of cluster eu-1")

	batch := client.Batch{Body: []byte(lines), Encoding: client.EncodingJSON, Cluster: "eu-1@2", LeaseHolder: "current"}
	require.NoError(t, s.client.SendBatch(t.Context(), batch))
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	batch.LeaseHolder = "former"
	require.Error(t, s.client.SendBatch(ctx, batch))
}

// The interceptor stands for a takeover that has committed, and that this node applies only when it reads the control log.
func TestNodeThatLagsBehindTakeoverRefusesFormerHolder(t *testing.T) {
	s := startServer(t, Options{})
	held, err := s.client.SwapLease(t.Context(), "eu-1", api.Lease{Holder: "former"})
	require.NoError(t, err)
	s.node.setInterceptor(func(method string, call func() error) error {
		if method == "ConfirmRead" {
			_, err := s.handler.options.Leases.SwapLease(t.Context(), s.node, "eu-1", api.Lease{Generation: held.Generation, Holder: "current"})
			assert.NoError(t, err)
		}
		return call()
	})
	requireReply(t, s.postActions(formatOvercommit("eu-1", 1), api.HeaderLeaseHolder, "former"), http.StatusServiceUnavailable, "does not hold the lease")
}

func TestPollOfHeldLeaseCommitsNothing(t *testing.T) {
	s := startServer(t, Options{})
	held, err := s.client.SwapLease(t.Context(), "eu-1", api.Lease{Holder: "first", Cursor: "7"})
	require.NoError(t, err)
	require.Equal(t, api.Lease{Generation: 1, Holder: "first", Cursor: "7"}, held)
	s.node.setInterceptor(func(method string, call func() error) error {
		assert.NotContains(t, method, "Propose leases")
		return call()
	})
	polled, err := s.client.SwapLease(t.Context(), "eu-1", api.Lease{Holder: "second"})
	require.NoError(t, err)
	require.Equal(t, held, polled)
}
