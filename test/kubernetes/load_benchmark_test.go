//go:build kubernetes

package kubernetes

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

const (
	loadDuration   = 30 * time.Second
	sampleInterval = 50 * time.Millisecond
	largeNodeCount = 5000
	largePodCount  = 150000
)

// BenchmarkTopWriteRate saturates the API server and measures how far the verdicts lag.
func BenchmarkTopWriteRate(b *testing.B) {
	b.Run("namespace-updates", func(b *testing.B) {
		e := startEnvironment(b, controlplane.Options{})
		for writer := range writerCount {
			e.CreateObjects(kubetest.NewNamespace(fmt.Sprint("writer-", writer), "acme"))
		}
		e.measureSaturation(b, e.startBothAgents(), func(ctx context.Context, writer, index int) error {
			namespace := kubetest.NewNamespace(fmt.Sprint("writer-", writer), "acme")
			namespace.Labels["index"] = strconv.Itoa(index)
			_, err := e.Client.CoreV1().Namespaces().Update(ctx, namespace, metav1.UpdateOptions{})
			return err
		})
	})
	b.Run("pod-lifecycles", func(b *testing.B) {
		e := startEnvironment(b, controlplane.Options{})
		e.measureSaturation(b, e.startBothAgents(), e.runPodLifecycle)
	})
}

// BenchmarkLargeCluster measures the agents, and the load that they add, with 5,000 nodes and 150,000 pods.
func BenchmarkLargeCluster(b *testing.B) {
	e := startEnvironment(b, controlplane.Options{})
	require.NoError(b, runWriters(b.Context(), func(index int) bool { return index < largePodCount }, func(ctx context.Context, _, index int) error {
		if index < largeNodeCount {
			if _, err := e.Client.CoreV1().Nodes().Create(ctx, kubetest.NewNode(fmt.Sprint("node-", index), "64"), metav1.CreateOptions{}); err != nil {
				return err
			}
		}
		return e.createBoundPod(ctx, fmt.Sprint("resident-", index), index)
	}))
	stored, err := e.Etcd.Client.Get(b.Context(), "/registry/pods/acme/resident-0")
	require.NoError(b, err)
	b.ReportMetric(float64(len(stored.Kvs[0].Value)), "pod-bytes")
	e.alternateSources(bothClusters, func(s measuredSource, cluster string) {
		serverCPU, startTime := s.readControlPlaneCPU(), time.Now()
		agent := s.startSourceAgent(cluster)
		s.waitUntilCurrent(cluster)
		b.ReportMetric(time.Since(startTime).Seconds(), cluster+"-attach-s")
		b.ReportMetric(readCPUSeconds(b, agent), cluster+"-attach-cpu-s")
		b.ReportMetric(s.readControlPlaneCPU()-serverCPU, cluster+"-attach-control-plane-cpu-s")
		b.ReportMetric(readPeakMiB(b, agent), cluster+"-attach-peak-MiB")
		require.NoError(b, agent.Stop())
	})
	agents := e.startBothAgents()
	reportAgentUsage := measureAgentUsage(b, "idle", agents)
	time.Sleep(10 * time.Second)
	reportAgentUsage()
	e.measureSaturation(b, agents, e.runPodLifecycle)
}

// BenchmarkAddedLoad measures an idle control plane with no agent and with each source, alternately.
func BenchmarkAddedLoad(b *testing.B) {
	const roundCount, duration = 3, 15 * time.Second
	e := startEnvironment(b, controlplane.Options{})
	measure := func(name string) {
		requestCount, cpuSeconds := e.readRequestCount(), e.readControlPlaneCPU()
		time.Sleep(duration)
		b.ReportMetric((e.readControlPlaneCPU()-cpuSeconds)/duration.Seconds(), name+"-control-plane-cores")
		b.ReportMetric((e.readRequestCount()-requestCount)/duration.Seconds(), name+"-requests/s")
	}
	for round := range roundCount {
		measure(fmt.Sprint("none-", round))
		for _, cluster := range bothClusters {
			agent := e.startAgent(cluster)
			e.waitUntilCurrent(cluster)
			measure(fmt.Sprint(cluster, "-", round))
			require.NoError(b, agent.Stop())
		}
	}
}

// BenchmarkCellOutage kills the whole cell for 20 minutes, during which the API server compacts etcd several times.
func BenchmarkCellOutage(b *testing.B) {
	e := startEnvironment(b, controlplane.Options{WithControllers: true})
	agents := e.startBothAgents()
	e.startBothAgents()
	first := e.waitUntilCurrent(bothClusters...)
	e.startChurn(time.Second, 0)
	e.cell.Kill()
	reportAgentUsage := measureAgentUsage(b, "outage", agents)
	bug := e.injectBug(loweredCost, "node")
	e.triggerOvercommit(bug)
	time.Sleep(20 * time.Minute)
	reportAgentUsage()

	startTime := time.Now()
	require.NoError(b, e.cell.Start(b.Context()))
	last := e.waitUntilCurrent(bothClusters...)
	b.ReportMetric(time.Since(startTime).Seconds(), "catch-up-s")
	for _, cluster := range bothClusters {
		require.Empty(b, e.listLostWindows(cluster, first))
		alerts := e.listAlerts(cluster)
		require.Len(b, alerts, 1)
		requireOvercommitAlert(b, bug, alerts[0])
		b.ReportMetric(float64(len(e.readVerdicts(cluster, first, last))), cluster+"-actions")
	}
}

// progressSample is the store's revision and the cell's status at one time.
type progressSample struct {
	time     time.Time
	revision int64
	status   api.Status
}

// measureSaturation writes as fast as possible for loadDuration, and checks that every commit was checked and safe.
func (e *environment) measureSaturation(b *testing.B, agents []*controlplane.Program, write writeFunc) {
	first, startTime := e.waitUntilCurrent(bothClusters...), time.Now()
	isLoading := func(int) bool { return time.Since(startTime) < loadDuration }
	reportAgentUsage := measureAgentUsage(b, "load", agents)
	var writers errgroup.Group
	writers.Go(func() error { return runWriters(b.Context(), isLoading, write) })
	var samples []progressSample
	for ; isLoading(0); time.Sleep(sampleInterval) {
		status, err := e.cellClient.Status(b.Context())
		require.NoError(b, err)
		samples = append(samples, progressSample{time.Now(), e.Etcd.ReadRevision(), status})
	}
	require.NoError(b, writers.Wait())
	b.ReportMetric(float64(e.Etcd.ReadRevision()-first)/time.Since(startTime).Seconds(), "writes/s")
	reportAgentUsage()
	last := e.waitUntilCurrent(bothClusters...)
	for _, cluster := range bothClusters {
		result, err := e.cellClient.Window(b.Context(), cluster, first, last)
		require.NoError(b, err)
		require.Equal(b, api.WindowClear, result, cluster)
		reportLag(b, cluster, samples)
	}
}

// reportLag reports, over samples, the age of the oldest sampled revision that was not checked yet.
func reportLag(b *testing.B, cluster string, samples []progressSample) {
	var lags []time.Duration
	var uncheckedCount, oldestIndex int
	for index, sample := range samples {
		for _, status := range sample.status.Clusters {
			if status.Cluster != cluster {
				continue
			}
			for oldestIndex < index && samples[oldestIndex].revision <= status.CheckedVersion {
				oldestIndex++
			}
			lags = append(lags, sample.time.Sub(samples[oldestIndex].time))
			if status.State != api.StateCurrent {
				uncheckedCount++
			}
		}
	}
	reportLatencies(b, cluster+"-lag", lags)
	b.ReportMetric(100*float64(uncheckedCount)/float64(len(lags)), cluster+"-unchecked-%")
}

// measureAgentUsage returns a function that reports the agents' CPU use since this call, and their memory.
func measureAgentUsage(b *testing.B, phase string, agents []*controlplane.Program) func() {
	startTime := time.Now()
	var startCPU []float64
	for _, agent := range agents {
		startCPU = append(startCPU, readCPUSeconds(b, agent))
	}
	return func() {
		for index, agent := range agents {
			name := bothClusters[index] + "-" + phase
			b.ReportMetric((readCPUSeconds(b, agent)-startCPU[index])/time.Since(startTime).Seconds(), name+"-cores")
			b.ReportMetric(readPeakMiB(b, agent), name+"-peak-MiB")
		}
	}
}

func readPeakMiB(t testing.TB, program *controlplane.Program) float64 {
	status, err := openProcess(t, program).NewStatus()
	require.NoError(t, err)
	return float64(status.VmHWM >> 20)
}

func openProcess(t testing.TB, program *controlplane.Program) procfs.Proc {
	process, err := procfs.NewProc(program.Pid)
	require.NoError(t, err)
	return process
}

func readCPUSeconds(t testing.TB, program *controlplane.Program) float64 {
	stat, err := openProcess(t, program).Stat()
	require.NoError(t, err)
	return stat.CPUTime()
}

func (e *environment) readControlPlaneCPU() float64 {
	const name = "process_cpu_seconds_total"
	etcdClient := &http.Client{Transport: &http.Transport{TLSClientConfig: e.Etcd.TLS, DisableKeepAlives: true}}
	return e.readAPIServerCounter(name) + e.readCounter(etcdClient, e.Etcd.URL, name)
}

func (e *environment) readRequestCount() float64 {
	return e.readAPIServerCounter("apiserver_request_total")
}

func (e *environment) readAPIServerCounter(name string) float64 {
	httpClient, err := rest.HTTPClientFor(e.Config)
	require.NoError(e.t, err)
	return e.readCounter(httpClient, e.Config.Host, name)
}

// readCounter returns the sum of all series of the Prometheus counter name.
func (e *environment) readCounter(httpClient *http.Client, serverURL, name string) (sum float64) {
	request, err := http.NewRequestWithContext(e.t.Context(), http.MethodGet, serverURL+"/metrics", nil)
	require.NoError(e.t, err)
	response, err := httpClient.Do(request)
	require.NoError(e.t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(e.t, err)
	require.Contains(e.t, families, name)
	for _, metric := range families[name].GetMetric() {
		sum += metric.GetCounter().GetValue()
	}
	return sum
}
