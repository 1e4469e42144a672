//go:build kubernetes

package kubernetes

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/apiserver"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/etcd"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/internal/source/stream"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

func TestSourceBehindLoadBalancerMissesNoCommit(t *testing.T) {
	t.Parallel()
	const podCount = 150
	e := startControlPlane(t, controlplane.Options{})
	etcdRecorder, etcdPath := e.startRecorder(etcdCluster)
	balancedRecorder, balancedPath := e.startRecorder(apiServerCluster, "--kubeconfig="+e.StartLoadBalancer())
	var last int64
	for index := range podCount {
		require.NoError(t, e.runPodLifecycle(t.Context(), 0, index))
		last = e.CreateObjects(kubetest.NewNode(fmt.Sprint("node-", index), "8"))
		// The pause spreads the commits over many watches.
		time.Sleep(30 * time.Millisecond)
	}
	require.NoError(t, balancedRecorder.Stop())
	require.NoError(t, etcdRecorder.Stop())
	requireIdenticalActions(t, etcdPath, balancedPath, last, 3*podCount-2)
}

// blockingReceiver blocks at its first event for longer than either source keeps a blocked watch open.
type blockingReceiver struct {
	*merge.Merger
	once sync.Once
}

func (r *blockingReceiver) AddEvent(ctx context.Context, event commit.Event) error {
	r.once.Do(func() { time.Sleep(6 * time.Second) })
	if err := ctx.Err(); err != nil {
		return err
	}
	return r.Merger.AddEvent(ctx, event)
}

func TestSourcesResumeAfterBackpressureAndDetectSharedRevision(t *testing.T) {
	t.Parallel()
	plane := controlplane.Start(t, controlplane.Options{})
	apiServerSource, err := apiserver.New(plane.Config)
	require.NoError(t, err)
	etcdSource, err := etcd.New(etcd.Options{Endpoints: []string{plane.Etcd.URL}, TLS: plane.Etcd.TLS, Prefix: etcd.DefaultPrefix, APIServer: apiServerSource})
	require.NoError(t, err)
	defer etcdSource.Close()

	scope, err := apiServerSource.DiscoverScope(t.Context(), adapters.ListKinds())
	require.NoError(t, err)
	kinds := slices.DeleteFunc(adapters.ListKinds(), func(kind *commit.Kind) bool { return kind.IsCustom || !scope.HasKind(kind) })
	for sourceIndex, source := range []commit.Source{apiServerSource, etcdSource} {
		ctx, cancel := context.WithTimeout(t.Context(), controlplane.WaitTimeout)
		defer cancel()
		receiver := &blockingReceiver{Merger: merge.New(kinds, plane.Etcd.ReadRevision())}
		watch, ctx := errgroup.WithContext(ctx)
		watch.Go(func() error { return source.WatchCommits(ctx, kinds, receiver) })
		var expected, actual []int64
		for index := range 20 {
			expected = append(expected, plane.CreateObjects(kubetest.NewNode(fmt.Sprint("node-", sourceIndex, "-", index), "8")))
			time.Sleep(100 * time.Millisecond)
		}
		for len(actual) < len(expected) {
			batch, err := receiver.ReadBatch(ctx)
			require.NoError(t, err)
			for _, event := range batch.Events {
				actual = append(actual, event.Revision)
			}
		}
		require.Equal(t, expected, actual)
		if source != etcdSource {
			// A watch of the API server that starts in the middle of a revision gets only some of its events.
			continue
		}
		_, err = plane.Etcd.Client.Delete(t.Context(), "/registry/minions/", clientv3.WithPrefix())
		require.NoError(t, err)
		require.ErrorIs(t, watch.Wait(), stream.ErrHistoryLost)
	}
}
