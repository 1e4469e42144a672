package mapping_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/mapping"
)

const (
	benchmarkNodeCount      = 5000
	benchmarkNamespaceCount = 3500
	benchmarkPodCount       = 150_000
)

func newBenchmarkPod(index int) *corev1.Pod {
	pod := kubetest.NewPod(fmt.Sprint("team-", index%benchmarkNamespaceCount), fmt.Sprint("web-7d9f8c6b5-", index), "100m")
	kubetest.BindPod(pod, fmt.Sprint("node-", index%benchmarkNodeCount))
	pod.UID = types.UID(fmt.Sprintf("%036d", index))
	pod.Labels = map[string]string{"app.kubernetes.io/name": "web", "pod-template-hash": "7d9f8c6b5"}
	pod.OwnerReferences = []metav1.OwnerReference{{Kind: "ReplicaSet", Name: "web-7d9f8c6b5", UID: pod.UID, Controller: new(true)}}
	pod.Status.Phase, pod.Status.PodIP = corev1.PodRunning, fmt.Sprintf("10.%d.%d.%d", index>>16, index>>8&255, index&255)
	return pod
}

// loadLargeCluster returns a mapper in which every pod has an address, a policy and a quota.
func loadLargeCluster() *mapping.Mapper {
	mapper := kubetest.NewMapper()
	for index := range benchmarkNodeCount {
		mapper.LoadObject(commit.Nodes, kubetest.NewNode(fmt.Sprint("node-", index), "64"))
	}
	for index := range benchmarkNamespaceCount {
		name := fmt.Sprint("team-", index)
		mapper.LoadObject(commit.Namespaces, kubetest.NewNamespace(name, name))
		mapper.LoadObject(commit.NetworkPolicies, kubetest.NewPolicy(name, "deny"))
		mapper.LoadObject(commit.ResourceQuotas, kubetest.NewQuota(name, "compute", "cpu", "100", "pods", "100"))
	}
	for index := range benchmarkPodCount {
		mapper.LoadObject(commit.Pods, newBenchmarkPod(index))
	}
	mapper.FinishLoading()
	return mapper
}

func BenchmarkLoad(b *testing.B) {
	for b.Loop() {
		mapper := loadLargeCluster()
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		b.ReportMetric(float64(statistics.HeapAlloc)/benchmarkPodCount, "heap-B/pod")
		runtime.KeepAlive(mapper)
	}
}

// BenchmarkPodCommit alternately ends and starts a pod.
func BenchmarkPodCommit(b *testing.B) {
	mapper, pod := loadLargeCluster(), newBenchmarkPod(0)
	for count := 0; b.Loop(); count++ {
		pod.Status.Phase = []corev1.PodPhase{corev1.PodSucceeded, corev1.PodRunning}[count%2]
		require.Len(b, mapper.MapEvent(commit.Event{Kind: commit.Pods, Type: watch.Modified, Object: pod}), 1)
	}
}
