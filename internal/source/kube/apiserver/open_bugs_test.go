package apiserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// TestOpenBugStaleCacheIsTrustedAfterNewerWrite is an expected failure. etcd does not have the cached object, and has the newest one.
func TestOpenBugStaleCacheIsTrustedAfterNewerWrite(t *testing.T) {
	source, _ := startCacheServer(t, &cacheState{cacheRevision: 400, etcdRevision: 400, cachedVersion: 390, storedVersion: 390, abandonedVersion: 300})
	var names []string
	require.NoError(t, source.ListObjects(t.Context(), commit.Pods, 400, func(object commit.Object) { names = append(names, object.GetName()) }), "the bug is fixed")
	require.Contains(t, names, "abandoned", "the bug is fixed")
	t.Skip("expected failure: the list has an object of the abandoned history")
}

// TestOpenBugRestartIsMissed is an expected failure. The stale server started at revision 300, and its successor at 250.
func TestOpenBugRestartIsMissed(t *testing.T) {
	source, state := startCacheServer(t, &cacheState{cacheRevision: 350, etcdRevision: 200, oldestRevision: 300})
	_, err := source.ReadRevision(t.Context())
	require.ErrorIs(t, err, stream.ErrRevisionDecreased)

	state.Store(&cacheState{cacheRevision: 400, etcdRevision: 400, oldestRevision: 250})
	_, err = source.DiscoverScope(t.Context(), []*commit.Kind{commit.Pods})
	require.Error(t, err, "the bug is fixed")
	t.Skip("expected failure: the agent stays stopped")
}
