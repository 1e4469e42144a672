//go:build kubernetes

package kubernetes

import (
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

const signingKeyName = "signing-key"

var faultCountFlag = flag.Int("faults", 10, "`number` of faults of each kind in BenchmarkTakeover")

// BenchmarkTakeover reports the time from each commit to its page at a webhook, with the default source, while one kind of
// fault is repeated. It also counts the takeovers, of which the faults of the cell's leader must cause none. The fault
// "machine" stops the holder and the leader together.
func BenchmarkTakeover(b *testing.B) {
	for _, name := range []string{"none", "kill", "pause", "drain", "leader-kill", "leader-pause", "machine"} {
		b.Run(name, func(b *testing.B) {
			e := startControlPlane(b, controlplane.Options{})
			keyPath := harness.WriteFile(b, signingKeyName, "whsec_"+base64.StdEncoding.EncodeToString(make([]byte, 32)))
			e.cell, _ = harness.StartCell(b, localcell.Options{Arguments: []string{"--secrets-dir=" + filepath.Dir(keyPath)}})
			e.connectToCell(e.cell.ClientOptions())
			agents := []probedAgent{e.startReadyAgent(harness.Binary, apiServerCluster), e.startReadyAgent(harness.Binary, apiServerCluster)}
			commitTimes, pageTimes := e.recordCommitTimes("/registry/pods/"), e.recordPageTimes()
			r := e.startOvercommits(apiServerCluster)
			for range *faultCountFlag {
				// The fault must not keep its phase to the renewals and the bookmarks.
				time.Sleep(2*time.Second + rand.N(time.Second))
				if signal, isAgentFault := holderFaults[name]; isAgentFault {
					agents = append(agents, r.replaceHolder(agents[len(agents)-2], agents[len(agents)-1], signal))
				} else if name == "machine" {
					// A machine that loses power closes no connection, as a paused process does not.
					e.interruptLeader(true, func() {
						require.NoError(b, agents[len(agents)-2].Signal(syscall.SIGSTOP))
						time.Sleep(3 * time.Second)
					})
					agents = append(agents, r.replaceHolder(agents[len(agents)-2], agents[len(agents)-1], syscall.SIGKILL))
				} else if name != "none" {
					e.interruptLeader(name == "leader-pause", func() { time.Sleep(2 * time.Second) })
				}
			}
			var latencies []time.Duration
			for _, alert := range r.requireEveryAlert() {
				latencies = append(latencies, waitForTime(b, pageTimes, alert.ID).Sub(waitForTime(b, commitTimes, alert.Version)))
			}
			reportLatencies(b, "page", latencies)
			b.ReportMetric(float64(len(latencies)), "pages")
			takeoverCount := -1 // The first holder takes a free lease.
			for _, agent := range agents {
				takeoverCount += strings.Count(agent.ReadLog(), "took the lease")
			}
			b.ReportMetric(float64(takeoverCount), "takeovers")
		})
	}
}

// recordPageTimes configures a webhook, and maps the ID of each incident's first alert to the arrival of its page.
func (e *environment) recordPageTimes() *sync.Map {
	var times sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var notification api.Notification
		if json.NewDecoder(request.Body).Decode(&notification) == nil && notification.Type == api.NotificationIncidentOpened {
			times.LoadOrStore(notification.Data.Incident.FirstAlertID, time.Now())
		}
	}))
	e.t.Cleanup(server.Close)
	settings := fmt.Sprintf("receivers: [{name: pager, webhook: {url: %q, signing_secret: %s}}]", server.URL, signingKeyName)
	harness.RunCommand(e.t, 0, "config", "apply", harness.WriteFile(e.t, "config.yaml", settings), "--server="+e.servers)
	return &times
}

// interruptLeader kills or pauses the leader of the control log while meanwhile runs.
func (e *environment) interruptLeader(isPause bool, meanwhile func()) {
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
	meanwhile()
	require.NoError(e.t, restore())
	require.NoError(e.t, e.cell.WaitUntilReady(e.t.Context()))
}
