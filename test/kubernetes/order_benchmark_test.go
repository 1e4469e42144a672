//go:build kubernetes

package kubernetes

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

var runDurationFlag = flag.Duration("run-duration", 15*time.Second, "`time` for which BenchmarkOrderProofs measures each source in each round")

const (
	residentPodCount, residentNodeCount = 40000, 1000
	writeRate                           = 500
	violationPeriod                     = 25
)

// BenchmarkOrderProofs measures each source alone and alternately, with 40,000 pods on 1,000 nodes and 500 writes a second.
// One write a second is to a Secret, which no source watches, and 20 bind a pod that over-commits its node.
// With -kubeconfigs, only the agents run on this machine.
func BenchmarkOrderProofs(b *testing.B) {
	var e *environment
	if *kubeconfigsFlag == "" {
		e = startEnvironment(b, controlplane.Options{})
	} else {
		e = connectRemoteEnvironments(b)[0]
	}
	require.NoError(b, runWriters(b.Context(), func(index int) bool { return index < residentPodCount }, func(ctx context.Context, _, index int) error {
		node := fmt.Sprint("node-", index%residentNodeCount)
		if index < residentNodeCount {
			e.CreateObjects(kubetest.NewNode(node, "64"), newLease(node))
		}
		return e.createAndBindPod(ctx, newUnscheduledPod("acme", fmt.Sprint("resident-", index), "100m"), node)
	}))
	e.CreateObjects(&corev1.Secret{ObjectMeta: metav1.ObjectMeta{Namespace: "acme", Name: "unwatched"}})
	commitTimes := e.recordCommitTimes("/registry/pods/globex/")
	e.alternateSources(allClusters, func(s measuredSource, cluster string) { s.measureRun(b, cluster, commitTimes) })
}

// newUnscheduledPod returns a pod that kube-scheduler ignores.
func newUnscheduledPod(namespace, name, cpu string) *corev1.Pod {
	pod := kubetest.NewPod(namespace, name, cpu)
	pod.Spec.SchedulerName = "test"
	return pod
}

func (s measuredSource) measureRun(b *testing.B, cluster string, commitTimes *sync.Map) {
	var arguments []string
	address := controlplane.ReserveAddress(b)
	if s.source == revisionsCluster {
		arguments = []string{"--listen=" + address}
	}
	agent := s.startSourceAgent(cluster, arguments...)
	agent.WaitForOutput("following the cluster")
	first := s.waitUntilCurrent(cluster)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	alertTimes := s.recordAlertTimes(ctx, cluster)

	// requestTimes maps the name of a pod to the start of its binding, which precedes the commit.
	var requestTimes sync.Map
	var writers errgroup.Group
	writeCount := int(runDurationFlag.Seconds()) * writeRate
	serverCPU, agentCPU, startTime := s.readControlPlaneCPU(), readCPUSeconds(b, agent), time.Now()
	for number := range writeCount {
		time.Sleep(time.Until(startTime.Add(time.Duration(number) * time.Second / writeRate)))
		writers.Go(func() error { return s.writeObject(ctx, cluster, number, &requestTimes) })
	}
	require.NoError(b, writers.Wait())
	seconds := time.Since(startTime).Seconds()
	b.ReportMetric(float64(s.Etcd.ReadRevision()-first)/seconds, cluster+"-writes/s")
	b.ReportMetric((s.readControlPlaneCPU()-serverCPU)/seconds, cluster+"-control-plane-cores")
	b.ReportMetric((readCPUSeconds(b, agent)-agentCPU)/seconds, cluster+"-agent-cores")
	b.ReportMetric(readPeakMiB(b, agent), cluster+"-agent-peak-MiB")
	s.waitUntilCurrent(cluster)
	if s.source == revisionsCluster {
		b.Log(waitForAgentStatus(b, address, activeProofStatus))
	}
	require.NoError(b, agent.Stop())
	require.Empty(b, s.listLostWindows(cluster, first))
	var fromCommit, fromRequest []time.Duration
	for _, alert := range s.listAlerts(cluster) {
		require.Equal(b, []api.Rule{api.RuleNodeOvercommit}, alert.Rules)
		receivedAt := waitForTime(b, alertTimes, alert.ID)
		fromCommit = append(fromCommit, receivedAt.Sub(waitForTime(b, commitTimes, alert.Version)))
		fromRequest = append(fromRequest, receivedAt.Sub(waitForTime(b, &requestTimes, alert.Evidence[0].Holders[0].Name)))
	}
	require.Len(b, fromCommit, writeCount/violationPeriod)
	reportLatencies(b, cluster, fromCommit)
	reportLatencies(b, cluster+"-request", fromRequest)
	require.NoError(b, runWriters(ctx, func(index int) bool { return index*violationPeriod < writeCount }, func(ctx context.Context, _, index int) error {
		return s.Client.CoreV1().Pods("globex").Delete(ctx, fmt.Sprint("large-", index*violationPeriod), *metav1.NewDeleteOptions(0))
	}))
}

// writeObject makes the write with the given number in the run of cluster.
func (e *environment) writeObject(ctx context.Context, cluster string, number int, requestTimes *sync.Map) (err error) {
	patch := fmt.Appendf(nil, `{"metadata":{"annotations":{"write":%q}}}`, cluster+strconv.Itoa(number))
	// The product makes a few objects far busier than the rest.
	fraction := rand.Float64() * rand.Float64()
	node := fmt.Sprint("node-", int(fraction*residentNodeCount))
	switch phase := number % violationPeriod; {
	case number%writeRate == 2:
		_, err = e.Client.CoreV1().Secrets("acme").Patch(ctx, "unwatched", types.MergePatchType, patch, metav1.PatchOptions{})
	case phase == 0:
		pod, pods := newUnscheduledPod("globex", fmt.Sprint("large-", number), "100"), e.Client.CoreV1().Pods("globex")
		if _, err = pods.Create(ctx, pod, metav1.CreateOptions{}); err == nil {
			requestTimes.Store(pod.Name, time.Now())
			err = pods.Bind(ctx, &corev1.Binding{ObjectMeta: pod.ObjectMeta, Target: corev1.ObjectReference{Name: node}}, metav1.CreateOptions{})
		}
	case phase == 1:
		// The binding is this write.
	case phase == 2:
		_, err = e.Client.CoreV1().Nodes().Patch(ctx, node, types.MergePatchType, patch, metav1.PatchOptions{})
	case phase < 9:
		_, err = e.Client.CoordinationV1().Leases("acme").Patch(ctx, node, types.MergePatchType, patch, metav1.PatchOptions{})
	default:
		_, err = e.Client.CoreV1().Pods("acme").Patch(ctx, fmt.Sprint("resident-", int(fraction*residentPodCount)), types.MergePatchType, patch, metav1.PatchOptions{})
	}
	return err
}
