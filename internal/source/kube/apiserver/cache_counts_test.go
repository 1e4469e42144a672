package apiserver

import (
	"math"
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

// The stale server started at revision 300, and its successor at 250. The agent sees no event of either.
func TestRestartWithoutEventsIsAcceptedAfterTheNextCompaction(t *testing.T) {
	for name, test := range map[string]struct {
		compactedRevision                         int
		hasNewConnection, isCacheEmpty, isRebuilt bool
	}{
		"restarted":                   {compactedRevision: 350, hasNewConnection: true, isRebuilt: true},
		"before the compaction":       {compactedRevision: 349, hasNewConnection: true},
		"same connection":             {compactedRevision: 350},
		"second server that is stale": {compactedRevision: 350, hasNewConnection: true, isCacheEmpty: true},
	} {
		t.Run(name, func(t *testing.T) {
			source, state := startCacheServer(t, &cacheState{cacheRevision: 350, etcdRevision: 200, oldestRevision: 300})
			_, err := source.ReadRevision(t.Context())
			require.ErrorIs(t, err, stream.ErrRevisionDecreased)

			state.Store(&cacheState{cacheRevision: 400, etcdRevision: 400, oldestRevision: 250, compactedRevision: test.compactedRevision, isCacheEmpty: test.isCacheEmpty})
			// This server lacks HTTP/2, so concurrent requests open connections too.
			source.staleCache.Load().connectionCount = math.MaxInt64
			if test.hasNewConnection {
				source.staleCache.Load().connectionCount = 0
			}
			_, err = source.DiscoverScope(t.Context(), []*commit.Kind{commit.Pods})
			require.Equal(t, test.isRebuilt, err == nil, err)
		})
	}
}
