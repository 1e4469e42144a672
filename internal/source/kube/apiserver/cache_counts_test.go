package apiserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

func TestCacheThatLacksAnObjectIsRefusedUntilItIsRebuilt(t *testing.T) {
	kinds := []*commit.Kind{commit.Pods}
	source, state := startCacheServer(t, &cacheState{cacheRevision: 400, etcdRevision: 400, isCacheEmpty: true})
	for range 2 {
		_, err := source.DiscoverScope(t.Context(), kinds)
		require.ErrorContains(t, err, "restart every API server")
	}
	require.ErrorIs(t, source.WatchCommits(t.Context(), kinds, merge.New(kinds, 400)), stream.ErrRevisionDecreased)

	state.Store(&cacheState{cacheRevision: 410, etcdRevision: 410, oldestRevision: 410})
	_, err := source.DiscoverScope(t.Context(), kinds)
	require.NoError(t, err)
}

// The counts match while the cache answers exact lists, and a load balancer can replace a connection to the same server.
func TestStaleCacheStaysRefusedAfterACompactionAndANewConnection(t *testing.T) {
	source, state := startCacheServer(t, &cacheState{cacheRevision: 350, etcdRevision: 200})
	_, err := source.ReadRevision(t.Context())
	require.ErrorIs(t, err, stream.ErrRevisionDecreased)

	state.Store(&cacheState{cacheRevision: 400, etcdRevision: 400, compactedRevision: 350})
	source.transport.pools[0].dialer.CloseAll()
	_, _ = source.ReadRevision(t.Context()) // It may still select the closed connection.
	_, err = source.DiscoverScope(t.Context(), []*commit.Kind{commit.Pods})
	require.ErrorContains(t, err, "restart every API server")
}
