package incident

import (
	"strconv"
	"testing"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// BenchmarkStorm applies alerts on distinct subjects, of which the first 1,024 have a condition of their own.
func BenchmarkStorm(b *testing.B) {
	for _, rule := range []api.Rule{api.RuleNodeOvercommit, api.RuleAdmissionOvercommit} {
		b.Run(string(rule), func(b *testing.B) {
			tracker, now := NewTracker(), time.Now()
			for index := 1; b.Loop(); index++ {
				name := strconv.Itoa(index)
				tenants := []string{"tenant" + strconv.Itoa(index%3500)}
				evidence := api.Evidence{Rule: rule, Subject: api.Subject{Node: name}, Condition: api.ConditionKey(strconv.Itoa(min(index, 1025))), Tenants: tenants}
				alert := api.Alert{Seq: uint64(index), ID: "eu-1:" + name, Cluster: "eu-1", Version: int64(index), Evidence: []api.Evidence{evidence}, Tenants: tenants}
				epoch := cluster.EpochOutcome{Cluster: "eu-1", Documents: cluster.Documents{Alerts: []api.Alert{alert}}}
				tracker.ApplyResult(&cluster.Result{Name: "eu-1", Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{epoch}}}, now)
			}
			b.ReportMetric(float64(len(tracker.Freeze()())), "state-bytes")
		})
	}
}
