package merge

import (
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// TestOpenBugLastWritesOfALaggingCacheAreSkipped is an expected failure. Revision 2 is a write of the kind that its watch has not
// delivered when the API server ends it.
func TestOpenBugLastWritesOfALaggingCacheAreSkipped(t *testing.T) {
	kind := commit.NewCustomKind("example.com", "widgets")
	merger := New([]*commit.Kind{commit.Definitions, kind}, 1)
	definition := commit.Definitions.NewObject()
	definition.SetName(kind.String())
	require.NoError(t, merger.AddEvent(t.Context(), commit.Event{Kind: commit.Definitions, Type: watch.Deleted, Revision: 3, Object: definition}))
	require.False(t, merger.AddRemoval(kind, true), "the bug is fixed")
	require.EqualValues(t, 3, merger.GetWatermark(kind), "the bug is fixed")
	t.Skip("expected failure: no coverage gap has revision 2")
}
