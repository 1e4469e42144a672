package mapping_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func TestRetainedValuesAreBoundedAndKeepTheOldest(t *testing.T) {
	const podCount, retainedCount = 200, 170
	store, mapper := kubetest.NewStore(), kubetest.NewMapper()
	mapper.FinishLoading()
	commitPod := func(eventType watch.EventType, index int, phase corev1.PodPhase) string {
		pod := kubetest.NewPod("prod", fmt.Sprint("pod-", index), "1")
		pod.Spec.NodeName, pod.Status = "a", corev1.PodStatus{Phase: phase}
		var kinds []any
		for _, part := range mapper.MapEvent(store.CommitChange(eventType, pod)) {
			kinds = append(kinds, part.Body.Kind())
		}
		return fmt.Sprint(kinds...)
	}
	for index := range podCount {
		commitPod(watch.Modified, index, corev1.PodRunning)
		require.NotContains(t, commitPod(watch.Modified, index, corev1.PodPending), "unbind", "pod %d", index)
	}
	require.Len(t, mapper.ListObjects(), podCount)
	for _, object := range mapper.ListObjects() {
		var index int
		bind := object.(*action.Bind)
		_, suffix, _ := strings.Cut(bind.Pod, "pod-")
		_, err := fmt.Sscanf(suffix, "%d", &index)
		require.NoError(t, err)
		require.Equal(t, index >= retainedCount, bind.Tentative, "pod %d", index)
	}
	require.LessOrEqual(t, len(mapper.GetHistory().Retained), api.MaxLeaseCursorBytes/2)
	require.Contains(t, fmt.Sprint(mapper.ListCoverageGaps()), "too many pods")
	for index := range podCount {
		commitPod(watch.Deleted, index, corev1.PodPending)
	}
	require.Empty(t, mapper.GetHistory().Retained)
	require.NotContains(t, fmt.Sprint(mapper.ListCoverageGaps()), "too many pods")
}

// resetPods resets the status of count running pods in the first of namespaces, and then of ten in each other one. It returns the
// namespaces of those whose admission is not retained.
func resetPods(count int, namespaces ...string) (dropped []string) {
	store, mapper := kubetest.NewStore(), kubetest.NewMapper()
	mapper.FinishLoading()
	for _, namespace := range namespaces {
		for index := range count {
			for _, phase := range []corev1.PodPhase{corev1.PodRunning, corev1.PodPending} {
				pod := kubetest.NewPod(namespace, fmt.Sprint(namespace, index), "1")
				pod.Spec.NodeName, pod.Status = "a", corev1.PodStatus{Phase: phase}
				mapper.MapEvent(store.CommitChange(watch.Modified, pod))
			}
		}
		count = 10
	}
	for _, object := range mapper.ListObjects() {
		if bind := object.(*action.Bind); bind.Tentative {
			dropped = append(dropped, bind.Namespace)
		}
	}
	return slices.Compact(dropped)
}

func TestOneTenantCannotFillTheRetainedValuesOfAnother(t *testing.T) {
	require.Equal(t, []string{"acme"}, resetPods(200, "acme", "globex"))
}

func TestOpenBugRetainedValuesOfOneTenantAreDropped(t *testing.T) {
	require.NotEmpty(t, resetPods(200, "acme"), "every value is retained, so the bug is fixed")
	t.Skip("expected failure: the lease has no room for 200 values")
}
