package server

import (
	"context"
	"net/http"
	"testing"
	"time"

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
