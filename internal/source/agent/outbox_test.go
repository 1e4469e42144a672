package agent

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

func TestSnapshotWaitsForDeliveryUnlessThatStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newOutbox(Options{BufferBytes: DefaultBufferBytes, Logger: slog.New(slog.DiscardHandler)}, cursor{})
		part := &action.Action{Cluster: testCluster, Version: 1, Body: &action.Snapshot{Parts: 1, Identity: strings.Repeat("x", shortQueueBytes/4)}}
		for range 4 {
			require.True(t, queue.waitForShortQueue(t.Context()))
			require.NoError(t, queue.addAction(t.Context(), part, cursor{SnapshotFingerprint: 1}))
		}
		require.False(t, queue.waitForShortQueue(t.Context()))

		first, err := queue.waitForChunk(t.Context())
		require.NoError(t, err)
		time.AfterFunc(shortQueueTimeout/2, func() { queue.recordDelivery(first) })
		require.True(t, queue.waitForShortQueue(t.Context()))
	})
}
