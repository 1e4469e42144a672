//go:build kubernetes

package kubernetes

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/apiserver"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/etcd"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
	"github.com/to-harbor/plimsoll/internal/source/stream"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

var (
	backfillSeed = flag.Uint64("backfill-seed", 1, "seed of the history in TestContinuityOfDerivedEvents")
	// writePattern matches the annotation that identifies a write, in protobuf and in JSON.
	writePattern = regexp.MustCompile(`write-\d+-end`)
)

// randomWriter makes random writes to a few names, so that most objects are transient.
type randomWriter struct {
	*environment
	random     *rand.Rand
	writeCount int
	// kinds are followed. manifests has one entry for each, and a last one for a kind that is not.
	kinds     []*commit.Kind
	manifests []string
}

func newRandomWriter(e *environment) *randomWriter {
	newStepRunner(e).defineResource(podGroups)
	custom := commit.NewCustomKind(podGroups.Group, podGroups.Plural)
	custom.Resource.Version, custom.Namespaced = podGroups.Version, true
	return &randomWriter{
		environment: e, random: rand.New(rand.NewPCG(*backfillSeed, 0)), kinds: []*commit.Kind{commit.Pods, custom, commit.Nodes, commit.ClusterRoles},
		manifests: []string{
			`{apiVersion: v1, kind: Pod, spec: {containers: [{name: main, image: workload}]}}`, `{apiVersion: scheduling.volcano.sh/v1beta1, kind: PodGroup}`,
			`{apiVersion: v1, kind: Node}`, `{apiVersion: rbac.authorization.k8s.io/v1, kind: ClusterRole}`, `{apiVersion: v1, kind: ConfigMap}`,
		},
	}
}

// writeRandomly returns the revision after writeCount creations, updates and deletions.
func (w *randomWriter) writeRandomly(writeCount int) int64 {
	ctx, client := w.t.Context(), dynamic.NewForConfigOrDie(w.Config)
	kinds := append(slices.Clone(w.kinds), &commit.Kind{Resource: schema.GroupVersionResource{Version: "v1", Resource: "configmaps"}, Namespaced: true})
	for range writeCount {
		w.writeCount++
		index := w.random.IntN(len(kinds))
		object := controlplane.ParseManifest(w.t, w.manifests[index])[0].(*unstructured.Unstructured)
		object.SetName(fmt.Sprint("random-", w.random.IntN(4)))
		if kinds[index] == commit.ClusterRoles {
			// A field selector must escape these characters.
			object.SetName(object.GetName() + `:a=b,c\`)
		}
		if kinds[index].Namespaced {
			object.SetNamespace([]string{"acme", "globex"}[w.random.IntN(2)])
		}
		object.SetAnnotations(map[string]string{"write": fmt.Sprintf("write-%d-end", w.writeCount)})
		objects := client.Resource(kinds[index].Resource).Namespace(object.GetNamespace())
		_, err := objects.Create(ctx, object, metav1.CreateOptions{})
		if apierrors.IsAlreadyExists(err) && w.random.IntN(2) == 0 {
			err = objects.Delete(ctx, object.GetName(), *metav1.NewDeleteOptions(0))
		} else if apierrors.IsAlreadyExists(err) {
			patch := fmt.Appendf(nil, `{"metadata":{"annotations":{"write":%q}}}`, object.GetAnnotations()["write"])
			_, err = objects.Patch(ctx, object.GetName(), types.MergePatchType, patch, metav1.PatchOptions{})
		}
		require.NoError(w.t, err)
	}
	return w.Etcd.ReadRevision()
}

func formatChange(revision int64, eventType watch.EventType, key, content string) string {
	if eventType == watch.Deleted {
		content = ""
	}
	return fmt.Sprintln(revision, eventType, key, writePattern.FindString(content))
}

func getEventType(event *clientv3.Event) watch.EventType {
	switch {
	case event.IsCreate():
		return watch.Added
	case event.IsModify():
		return watch.Modified
	default:
		return watch.Deleted
	}
}

// deriveChanges returns what the API server source delivers after startRevision up to endRevision.
func (w *randomWriter) deriveChanges(startRevision, endRevision int64) (changes []string, err error) {
	source, err := apiserver.New(w.Config)
	require.NoError(w.t, err)
	ctx, cancel := context.WithTimeout(w.t.Context(), controlplane.WaitTimeout)
	defer cancel()
	merger := merge.New(w.kinds, startRevision)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return source.WatchCommits(ctx, w.kinds, merger) })
	for batch := (merge.Batch{}); batch.Revision < endRevision; {
		if batch, err = merger.ReadBatch(ctx); err != nil {
			return nil, errors.Join(err, context.Cause(ctx))
		}
		for _, event := range batch.Events {
			key := etcd.FormatKeyPrefix(etcd.DefaultPrefix, event.Kind) + strings.TrimPrefix(event.Object.GetNamespace()+"/"+event.Object.GetName(), "/")
			if event.Revision <= endRevision {
				changes = append(changes, formatChange(event.Revision, event.Type, key, event.Object.GetAnnotations()["write"]))
			}
		}
	}
	return changes, nil
}

func (w *randomWriter) requireChangesOfEtcd(startRevision, endRevision int64) {
	var expected []string
	for _, event := range w.readStoredHistory(startRevision, endRevision) {
		key := string(event.Kv.Key)
		if slices.ContainsFunc(w.kinds, func(kind *commit.Kind) bool {
			return strings.HasPrefix(key, etcd.FormatKeyPrefix(etcd.DefaultPrefix, kind))
		}) {
			expected = append(expected, formatChange(event.Kv.ModRevision, getEventType(event), key, string(event.Kv.Value)))
		}
	}
	actual, err := w.deriveChanges(startRevision, endRevision)
	require.NoError(w.t, err)
	require.NotEmpty(w.t, expected)
	require.Equal(w.t, expected, actual, "revisions %d to %d", startRevision, endRevision)
}

// refusingReceiver fails at the first commit.
type refusingReceiver struct{}

func (refusingReceiver) AddCommit(revision int64, _ []action.Action) error {
	return fmt.Errorf("unexpected commit of revision %d", revision)
}

func (refusingReceiver) AddProgress(int64, time.Time) error { return nil }

func TestContinuityOfDerivedEvents(t *testing.T) {
	t.Parallel()
	w := newRandomWriter(startControlPlane(t, controlplane.Options{}))
	backupRevision := w.writeRandomly(50)
	backupDirectory := w.Etcd.BackUpData()
	w.WaitUntilReady()
	abandonedRevision := w.writeRandomly(100)
	source, err := apiserver.New(w.Config)
	require.NoError(t, err)
	connection, err := kube.Source{Store: source, Options: adapters.NewDefaultOptions()}.Connect(t.Context())
	require.NoError(t, err)
	abandonedState, err := connection.LoadState(t.Context(), abandonedRevision, stream.History{})
	require.NoError(t, err)

	w.APIServer.Kill()
	w.Etcd.RestoreData(backupDirectory)
	w.RestartAPIServer()
	restartRevision := w.writeRandomly(600)
	w.RestartAPIServer()
	endRevision := w.writeRandomly(50)
	w.requireChangesOfEtcd(backupRevision, endRevision)
	ctx, cancel := context.WithTimeout(t.Context(), controlplane.WaitTimeout)
	defer cancel()
	require.ErrorContains(t, abandonedState.FollowCommits(ctx, refusingReceiver{}), "the store has other objects than its watches delivered")

	compactedRevision := abandonedRevision + w.random.Int64N(restartRevision-abandonedRevision)
	w.Etcd.CompactHistory(compactedRevision)
	w.requireChangesOfEtcd(compactedRevision, endRevision)
	_, err = w.deriveChanges(compactedRevision-1, endRevision)
	require.ErrorIs(t, err, stream.ErrHistoryLost)
}
