package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/config"
)

type archivedNode struct{ Node }

func (archivedNode) GetRevisedConfig() (*config.Config, uint64) {
	return &config.Config{Archive: config.Archive{URL: "/archive"}}, 1
}

// archiveAfterFailures archives an arrival in a cell whose first failureCount flushes return failure.
func archiveAfterFailures(ctx context.Context, failure error, failureCount int, timeout time.Duration) error {
	mover := &Mover{node: archivedNode{}, options: NewHostOptions(nil)}
	mover.options.FlushArchive = func(context.Context, time.Duration) error {
		if failureCount--; failureCount >= 0 {
			return failure
		}
		return nil
	}
	return mover.archiveArrival(ctx, "eu-1", api.Move{To: "b"}, timeout)
}

func TestSlowArchiveIsAwaitedUnlessAClusterIsPaused(t *testing.T) {
	require.NoError(t, archiveAfterFailures(t.Context(), ErrUploadPending, 10, slowArchiveTimeout))
	require.ErrorContains(t, archiveAfterFailures(t.Context(), ErrUploadPending, 100, slowArchiveTimeout), "within 2m0s")
	require.ErrorContains(t, archiveAfterFailures(t.Context(), errors.New("denied"), 1, slowArchiveTimeout), "within 8s: denied")
	require.ErrorIs(t, archiveAfterFailures(t.Context(), ErrUploadPending, 1, archiveTimeout), ErrConflict)
}

func TestOnlyAMoveThatTheArchiveHasCancelledStartsAgain(t *testing.T) {
	refusal := archiveAfterFailures(t.Context(), ErrUploadPending, 1, archiveTimeout).Error()
	for message, expectedCount := range map[string]int{refusal + "; " + cancellationText: 5, refusal: 1, cancellationText: 1} {
		requestCount := 0
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/moves" {
				requestCount++
			}
			w.WriteHeader(http.StatusConflict)
			fmt.Fprintf(w, "%s", encodeJSON(api.Error{Message: message}))
		}))
		operator, err := client.New(client.Options{Servers: []string{server.URL}})
		require.NoError(t, err)
		_, err = MoveCluster(t.Context(), operator, "eu-1", "b")
		operator.Close()
		server.Close()
		require.ErrorContains(t, err, message)
		require.Equal(t, expectedCount, requestCount, message)
	}
}
