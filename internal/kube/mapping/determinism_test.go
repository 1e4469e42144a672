package mapping_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/kube/commit"
	"github.com/to-harbor/plimsoll/internal/kube/kubetest"
)

func drawOne[T any](t *rapid.T, values ...T) T { return rapid.SampledFrom(values).Draw(t, "value") }

func drawObject(t *rapid.T) commit.Object {
	namespace, name, cpu := drawOne(t, "prod", "dev"), drawOne(t, "a", "b"), drawOne(t, "1", "2")
	switch drawOne(t, commit.AllKinds...) {
	case commit.Namespaces:
		object := kubetest.NewNamespace(namespace, drawOne(t, "acme", "globex", ""))
		object.DeletionTimestamp = drawOne(t, nil, &metav1.Time{})
		return object
	case commit.Nodes:
		node := kubetest.NewNode(name, cpu)
		node.Spec.PodCIDRs = drawOne(t, nil, []string{"10.1.0.0/24"})
		return node
	case commit.Pods:
		pod := kubetest.BindPod(kubetest.NewPod(namespace, name, cpu, drawOne(t, "a", "b")), drawOne(t, "a", ""))
		pod.Generation, pod.Status.Phase = drawOne[int64](t, 1, 2), drawOne(t, corev1.PodRunning, corev1.PodFailed)
		return drawOne(t, pod, grantCPU(pod.DeepCopy(), drawOne(t, "1", "2")))
	case commit.ResourceQuotas:
		return kubetest.NewQuota(namespace, name, drawOne(t, "cpu", "pods"), cpu)
	case commit.NetworkPolicies:
		return drawOne(t, newIPBlockPolicy("10.1.0.0/16"), kubetest.NewPolicy(namespace, "allow"))
	case commit.ResourceSlices:
		first, second := kubetest.NewSlicePair("a", drawOne[int64](t, 1, 2))
		first.Spec.Devices = first.Spec.Devices[:drawOne(t, 1, 2)]
		return drawOne(t, first, second, newPoolSlice(name, drawOne(t, "x", "y"), drawOne[int64](t, 1, 2), map[string]string{drawOne(t, "a", "b"): cpu}))
	default:
		return drawOne(t, kubetest.NewClaim(namespace, name), kubetest.AllocateClaim(kubetest.NewClaim(namespace, name), "a", "gpu-0-a"))
	}
}

func TestMapperLoadedFromListEqualsMapperThatFollowedHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		for range 50 {
			event := f.store.CommitChange(drawOne(t, watch.Modified, watch.Modified, watch.Deleted), drawObject(t))
			restarted := newMapper()
			restarted.ReusedSetNames = f.mapper.ReusedSetNames
			for _, kind := range rapid.Permutation(commit.AllKinds).Draw(t, "listOrder") {
				require.NoError(t, f.store.ListObjects(t.Context(), kind, event.Revision-1, restarted.LoadObject))
			}
			require.Equal(t, f.mapper.BuildSnapshot("test", 1), restarted.BuildSnapshot("test", 1))
			require.Equal(t, f.mapEvent(event), (&fixture{t: t, mapper: restarted}).mapEvent(event))
		}
	})
}

func TestLargeSnapshotIsSplitIntoValidParts(t *testing.T) {
	const nodeCount = 12000
	mapper := newMapper()
	for index := range nodeCount {
		mapper.LoadObject(kubetest.NewNode(fmt.Sprint(strings.Repeat("n", 50), index), "8"))
	}
	parts := mapper.BuildSnapshot("test", 7)
	require.Greater(t, len(parts), 3)
	var objectCount int
	for index := range parts {
		parsed, err := action.ParseJSONLines(action.AppendJSON(nil, &parts[index]))
		require.NoError(t, err)
		snapshot := parsed[0].Body.(*action.Snapshot)
		require.Equal(t, []int{index, len(parts)}, []int{snapshot.Part, snapshot.Parts})
		objectCount += len(snapshot.Objects)
	}
	require.Equal(t, nodeCount, objectCount)
}
