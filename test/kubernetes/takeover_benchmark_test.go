//go:build kubernetes

package kubernetes

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

var faultCountFlag = flag.Int("faults", 10, "`number` of faults of each kind in BenchmarkTakeover")

// BenchmarkTakeover reports the time from each commit to its alert on the feed, with the default source, while one kind of
// fault is repeated. It also counts the takeovers, of which the faults of the cell's leader must cause none.
func BenchmarkTakeover(b *testing.B) {
	for _, name := range []string{"none", "kill", "pause", "drain", "leader-kill", "leader-pause"} {
		b.Run(name, func(b *testing.B) {
			e := startEnvironment(b, controlplane.Options{})
			agents := []probedAgent{e.startReadyAgent(harness.Binary, apiServerCluster), e.startReadyAgent(harness.Binary, apiServerCluster)}
			commitTimes, alertTimes := e.recordCommitTimes("/registry/pods/"), e.recordAlertTimes(b.Context(), apiServerCluster)
			r := e.startOvercommits(apiServerCluster)
			for range *faultCountFlag {
				// The fault must not keep its phase to the renewals and the bookmarks.
				time.Sleep(2*time.Second + rand.N(time.Second))
				if signal, isAgentFault := holderFaults[name]; isAgentFault {
					agents = append(agents, r.replaceHolder(agents[len(agents)-2], agents[len(agents)-1], signal))
				} else if name != "none" {
					e.interruptLeader(name == "leader-pause")
				}
			}
			var latencies []time.Duration
			for _, alert := range r.requireEveryAlert() {
				latencies = append(latencies, waitForTime(b, alertTimes, alert.ID).Sub(waitForTime(b, commitTimes, alert.Version)))
			}
			reportLatencies(b, "alert", latencies)
			b.ReportMetric(float64(len(latencies)), "alerts")
			takeoverCount := -1 // The first holder takes a free lease.
			for _, agent := range agents {
				takeoverCount += strings.Count(agent.ReadLog(), "took the lease")
			}
			b.ReportMetric(float64(takeoverCount), "takeovers")
		})
	}
}

// interruptLeader kills or pauses the leader of the control log for two seconds.
func (e *environment) interruptLeader(isPause bool) {
	status, err := e.cellClient.Status(e.t.Context())
	require.NoError(e.t, err)
	leader := e.cell.Nodes[slices.IndexFunc(e.cell.Nodes, func(node *localcell.Node) bool { return node.Name == status.ControlLeader })]
	restore := leader.Start
	if isPause {
		restore = leader.Resume
		require.NoError(e.t, leader.Pause())
	} else {
		leader.Kill()
	}
	time.Sleep(2 * time.Second)
	require.NoError(e.t, restore())
	require.NoError(e.t, e.cell.WaitUntilReady(e.t.Context()))
}
