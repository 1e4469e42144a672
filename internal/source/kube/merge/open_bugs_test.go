package merge

import (
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// TestOpenBugLastWritesOfALaggingCacheAreSkipped is an expected failure. Revisions 2 and 3 create and delete the only object of the
// kind, and its watch has delivered neither when the API server ends it.
func TestOpenBugLastWritesOfALaggingCacheAreSkipped(t *testing.T) {
	kind := commit.NewCustomKind("example.com", "widgets")
	merger := New([]*commit.Kind{commit.Definitions, kind}, 1)
	definition := commit.Definitions.NewObject()
	definition.SetName(kind.String())
	require.NoError(t, merger.AddEvent(t.Context(), commit.Event{Kind: commit.Definitions, Type: watch.Deleted, Revision: 4, Object: definition}))
	require.False(t, merger.AddRemoval(kind, true), "the bug is fixed")
	require.EqualValues(t, 4, merger.GetWatermark(kind), "the bug is fixed")
	t.Skip("expected failure: no coverage gap has revision 2")
}
