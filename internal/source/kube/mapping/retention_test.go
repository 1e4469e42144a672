package mapping_test

import (
	"fmt"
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
