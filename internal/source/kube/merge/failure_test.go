package merge

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

func TestFailureEndsTheCommitsAtARevisionOfNoOtherKind(t *testing.T) {
	for _, isRecovered := range []bool{false, true} {
		custom := commit.NewCustomKind("example.com", "widgets")
		merger := New([]*commit.Kind{commit.Pods, custom}, 5)
		// ReadBatch does not wait with a context that has ended.
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		merger.AddFailure(custom, commit.ErrKindFailed)
		_, err := merger.ReadBatch(ctx)
		require.ErrorIs(t, err, context.Canceled, "revision 6 may still be that of a pod")

		for _, revision := range []int64{6, 7, 9} {
			require.NoError(t, merger.AddEvent(t.Context(), commit.Event{Kind: commit.Pods, Revision: revision}))
		}
		batch, err := merger.ReadBatch(ctx)
		require.NoError(t, err)
		require.EqualValues(t, 7, batch.Revision)
		if isRecovered {
			merger.AddProgress(custom, 9)
			batch, err = merger.ReadBatch(ctx)
			require.NoError(t, err)
			require.EqualValues(t, 9, batch.Revision)
		} else {
			_, err = merger.ReadBatch(ctx)
			require.ErrorIs(t, err, commit.ErrKindFailed)
		}
	}
}
