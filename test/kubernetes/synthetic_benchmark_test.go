//go:build kubernetes

package kubernetes

import (
	"cmp"
	"flag"
	"fmt"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"k8s.io/client-go/tools/clientcmd"
	clientcmdapi "k8s.io/client-go/tools/clientcmd/api"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
	"github.com/to-harbor/plimsoll/test/kubernetes/synthetic"
)

var (
	syntheticPodCountFlag = flag.Int64("synthetic-pods", 300_000, "`count` of pods in BenchmarkSyntheticCluster, a multiple of 200")
	syntheticRateFlag     = flag.Int64("synthetic-writes", 5000, "writes a second in BenchmarkSyntheticCluster")
	syntheticDurationFlag = flag.Duration("synthetic-duration", time.Minute, "how long BenchmarkSyntheticCluster samples the status once it is current")
	syntheticBinaryFlag   = flag.String("synthetic-binary", "", "`file` of the agent in BenchmarkSyntheticCluster, instead of this tree's")
)

// BenchmarkSyntheticCluster attaches an agent to a cluster that is already being written, and then samples the cell's status.
func BenchmarkSyntheticCluster(b *testing.B) {
	const sampleInterval, attachTimeout = 100 * time.Millisecond, 10 * time.Minute
	e := &environment{t: b}
	e.cell, _ = harness.StartCell(b, localcell.Options{})
	e.connectToCell(e.cell.ClientOptions())
	cluster := &synthetic.Cluster{PodCount: *syntheticPodCountFlag, WritesPerSecond: *syntheticRateFlag, StartTime: time.Now()}
	handler := synthetic.NewServer(cluster)
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	b.Cleanup(server.Close)
	kubeconfig := filepath.Join(b.TempDir(), "kubeconfig")
	require.NoError(b, clientcmd.WriteToFile(clientcmdapi.Config{
		Clusters: map[string]*clientcmdapi.Cluster{"test": {Server: server.URL, InsecureSkipTLSVerify: true}},
		Contexts: map[string]*clientcmdapi.Context{"test": {Cluster: "test"}}, CurrentContext: "test",
	}, kubeconfig))

	// An agent with a memory limit of 2 GiB has this setting.
	b.Setenv("GOMEMLIMIT", "1950MiB")
	startTime := time.Now()
	agent := controlplane.StartProgram(b, cmp.Or(*syntheticBinaryFlag, harness.Binary), "agent", "--cluster="+apiServerCluster, "--kubeconfig="+kubeconfig, "--server="+e.servers)
	sampleStatus := func() api.ClusterStatus {
		time.Sleep(sampleInterval)
		require.False(b, agent.HasExited(), "the agent has exited")
		status, _ := e.cellClient.Status(b.Context())
		return status.IndexNewestEpochs()[apiServerCluster]
	}
	progressLog := rate.Sometimes{Interval: 10 * time.Second}
	for status := sampleStatus(); status.State != api.StateCurrent; status = sampleStatus() {
		progressLog.Do(func() {
			fmt.Printf("%.0f s: %s, %d revisions behind, %.0f s of CPU time, peak of %.0f MiB\n", time.Since(startTime).Seconds(), cmp.Or(status.Reason, "loading"),
				cluster.GetRevision(time.Now())-status.CheckedVersion, readCPUSeconds(b, agent), readPeakMiB(b, agent))
		})
		require.Less(b, time.Since(startTime), attachTimeout, "peak of %.0f MiB, %d expired watches", readPeakMiB(b, agent), handler.ExpiredWatchCount.Load())
	}
	b.ReportMetric(time.Since(startTime).Seconds(), "attach-s")
	b.ReportMetric(readPeakMiB(b, agent), "attach-peak-MiB")

	var lags []time.Duration
	var currentCount int
	var status api.ClusterStatus
	startTime, cpuSeconds := time.Now(), readCPUSeconds(b, agent)
	for time.Since(startTime) < *syntheticDurationFlag {
		if status = sampleStatus(); status.State == api.StateCurrent {
			currentCount++
		}
		lags = append(lags, time.Since(cluster.GetCommitTime(status.CheckedVersion)))
	}
	b.ReportMetric(100*float64(currentCount)/float64(len(lags)), "current-%")
	b.ReportMetric(slices.Max(lags).Seconds(), "max-lag-s")
	b.ReportMetric((readCPUSeconds(b, agent)-cpuSeconds)/time.Since(startTime).Seconds(), "cores")
	b.ReportMetric(readPeakMiB(b, agent), "peak-MiB")
	b.ReportMetric(float64(handler.ExpiredWatchCount.Load()), "expired-watches")
	// The only lost window is the one before the first snapshot, and the cluster breaks no rule.
	require.Len(b, status.LostWindows, 1)
	require.Empty(b, status.SourceFaults)
	require.Empty(b, e.listAlerts(apiServerCluster))
}
