package recording

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
)

func TestBacklogIsBoundedAndKeepsItsBatchesAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backlog, errWatch := NewBacklog(), errors.New("the watch has failed")
		backlog.SetMaxBytes(10 * storedBatchBytes)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var added []merge.Batch
		for backlog.WaitForSpace(ctx); ctx.Err() == nil; backlog.WaitForSpace(ctx) {
			revision := int64(3 * (len(added) + 1))
			added = append(added, merge.Batch{Revision: revision, CompleteAt: time.Now(), FollowsInterruption: len(added) == 1, Events: []commit.Event{
				{Kind: commit.Nodes, Type: watch.Added, Revision: revision - 1, Object: kubetest.NewNode(fmt.Sprint("node-", revision), "8")},
				{Kind: commit.Pods, Type: watch.Deleted, Revision: revision, Object: kubetest.NewPod("prod", fmt.Sprint("web-", revision), "1")},
			}})
			backlog.AddBatch(added[len(added)-1])
		}
		require.True(t, len(added) > 2 && len(added) < 10, "%d batches", len(added))
		backlog.Close(errWatch)
		for _, expected := range added {
			batch, err := backlog.RemoveBatch(t.Context())
			require.NoError(t, err)
			require.Len(t, batch.Events, len(expected.Events))
			for index, event := range batch.Events {
				require.Equal(t, expected.Events[index].Object.GetName(), event.Object.GetName())
				batch.Events[index].Object = expected.Events[index].Object
			}
			require.Equal(t, expected, batch)
		}
		_, err := backlog.RemoveBatch(t.Context())
		require.ErrorIs(t, err, errWatch)
	})
}
