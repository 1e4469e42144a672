package mapping_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/watch"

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
		require.Equal(t, index >= retainedCount, commitPod(watch.Modified, index, corev1.PodPending) == "unbind", "pod %d", index)
	}
	require.Len(t, mapper.ListObjects(), retainedCount)
	require.LessOrEqual(t, len(mapper.GetHistory().Retained), api.MaxLeaseCursorBytes/2)
	require.Contains(t, fmt.Sprint(mapper.ListCoverageGaps()), "too many pods")
	for index := range podCount {
		commitPod(watch.Deleted, index, corev1.PodPending)
	}
	require.Empty(t, mapper.GetHistory().Retained)
	require.NotContains(t, fmt.Sprint(mapper.ListCoverageGaps()), "too many pods")
}
