package incident

import (
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// BenchmarkTick reports what 10,000 clusters, with 25,000 running delays and 300,000 members of storms, cost between alerts.
func BenchmarkTick(b *testing.B) {
	tracker, now, version := NewTracker(), time.Now(), int64(0)
	raiseAlert := func(clusterIndex int, rule api.Rule) {
		version++
		name, node := "cluster"+strconv.Itoa(clusterIndex), "node"+strconv.FormatInt(version, 10)
		tenants := []string{"tenant" + strconv.FormatInt(version%300, 10)}
		evidence := api.Evidence{
			Rule: rule, Subject: api.Subject{Node: node, Counter: "cpu"}, Condition: api.ConditionKey(node), Tenants: tenants,
			Summary: node + " cpu over-committed: 34 of 32", Change: "bound a pod to " + node,
		}
		alert := api.Alert{ID: name + ":" + node[4:], Cluster: name, Version: version, Evidence: []api.Evidence{evidence}, Tenants: tenants}
		epoch := cluster.EpochOutcome{Cluster: name, Documents: cluster.Documents{Alerts: []api.Alert{alert}}}
		tracker.ApplyResult(&cluster.Result{Name: name, Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{epoch}}}, now)
	}
	for index := range 300_000 {
		raiseAlert(index%300, api.RuleNodeOvercommit)
	}
	for index := range 25_000 {
		raiseAlert(index%10_000, api.RuleAdmissionOvercommit)
	}
	tracker.UpdateByteCount()
	elapsed := map[string]time.Duration{}
	measure := func(stage string, run func()) {
		start := time.Now()
		run()
		elapsed[stage] += time.Since(start)
	}
	for b.Loop() {
		for index := range 50 {
			raiseAlert(index, api.RuleNodeOvercommit)
		}
		measure("tick", func() {
			tracker.UpdateByteCount()
			tracker.NewReviewCommand(Review{CheckedAt: now, Current: tracker.ListDueClusters(now)})
		})
		measure("collection", runtime.GC)
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapObjects), "objects")
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
	b.ReportMetric(float64(tracker.GetByteCount())/(1<<20), "estimate-MiB")
	start := time.Now()
	tracker.Freeze()
	b.ReportMetric(time.Since(start).Seconds()*1e3, "freeze-ms")
	for stage, duration := range elapsed {
		b.ReportMetric(duration.Seconds()*1e3/float64(b.N), stage+"-ms")
	}
}
