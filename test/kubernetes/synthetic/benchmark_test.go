//go:build kubernetes

package synthetic

import (
	"runtime"
	"testing"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/mapping"
)

const benchmarkPodCount = 100_000

func loadMapper(cluster *Cluster) *mapping.Mapper {
	mapper := kubetest.NewMapper()
	for kind, objects := range cluster.listFixedObjects() {
		for _, object := range objects {
			mapper.LoadObject(kind, object)
		}
	}
	for index := range cluster.PodCount {
		mapper.LoadObject(commit.Pods, cluster.getPod(index, 0, cluster.getBaseRevision()))
	}
	mapper.FinishLoading()
	return mapper
}

// BenchmarkMapper includes the time to build each event. It reports the heap after the load.
func BenchmarkMapper(b *testing.B) {
	cluster := &Cluster{PodCount: benchmarkPodCount}
	mapper := loadMapper(cluster)
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	for revision := cluster.getBaseRevision() + 1; b.Loop(); revision++ {
		eventType, pod := cluster.getEvent(revision)
		mapper.MapEvent(commit.Event{Kind: commit.Pods, Type: eventType, Revision: revision, Object: pod})
	}
	b.ReportMetric(float64(statistics.HeapAlloc)/benchmarkPodCount, "heap-B/pod")
}
