//go:build kubernetes

package kubernetes

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	resourcev1 "k8s.io/api/resource/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
	"github.com/to-harbor/plimsoll/test/kubernetes/workload"
	"github.com/to-harbor/plimsoll/test/recording"
)

const (
	workerCount     = 3
	routinePodCount = 2000
)

// startChurn creates workers with 4 CPUs and 4 GPU partitions each, and keeps them full with pods of 500m.
// If claimInterval is not 0, one pod in claimInterval also has a claim.
func (e *environment) startChurn(lifetime time.Duration, claimInterval int) *workload.Churn {
	for index := range workerCount {
		name := fmt.Sprint("worker-", index)
		first, second := kubetest.NewSlicePair(name, 1)
		e.CreateObjects(kubetest.NewNode(name, "4"), first, second)
	}
	namespaces := []string{"acme", "globex"}
	for _, namespace := range namespaces {
		claim := kubetest.NewClaim(namespace, "gpu")
		e.CreateObjects(&resourcev1.ResourceClaimTemplate{ObjectMeta: claim.ObjectMeta, Spec: resourcev1.ResourceClaimTemplateSpec{Spec: claim.Spec}})
	}
	return e.kubelets.StartChurn(e.t, lifetime, func(index int) *corev1.Pod {
		pod := kubetest.NewPod(namespaces[index%len(namespaces)], fmt.Sprint("churn-", index), "500m")
		if claimInterval > 0 && index%claimInterval == 0 {
			pod.Spec.ResourceClaims = []corev1.PodResourceClaim{{Name: "gpu", ResourceClaimTemplateName: new("gpu")}}
		}
		return pod
	})
}

func (e *environment) waitForCreatedPods(churn *workload.Churn, count int64) {
	// The timeout applies to each step, so that only a stall fails the test.
	for created := churn.CreatedCount.Load(); created < count; created = churn.CreatedCount.Load() {
		controlplane.WaitForSuccess(e.t, func() error {
			if churn.CreatedCount.Load() == created {
				return fmt.Errorf("the churn stalled after %d of %d pods", created, count)
			}
			return nil
		})
	}
}

func TestRoutineWorkRaisesNoFalseCriticalAlert(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{WithControllers: true})
	history := e.recordClaimHistory()
	e.startBothAgents()
	e.startAgent(revisionsCluster)
	etcdRecorder, etcdPath := e.startRecorder(etcdCluster)
	first := e.waitUntilCurrent(allClusters...)
	churn := e.startChurn(200*time.Millisecond, 3)
	e.waitForCreatedPods(churn, 100)
	apiServerRecorder, apiServerPath := e.startRecorder(apiServerCluster)

	e.runJob()
	e.restartDriver("worker-0")
	e.CreateObjects(kubetest.NewPolicy("acme", "default-deny-2"))
	e.DeleteObjects(kubetest.NewPolicy("acme", "default-deny"))
	node, slice := newReservedNode("temporary"), kubetest.NewSlice("temporary", map[string]string{"a": "40Gi", "b": "40Gi"})
	e.CreateObjects(node, slice)
	resized := e.runPodOnNode("acme", "resized", node.Name)
	e.resizePod(resized)
	e.runRejectedPod(node.Name)
	e.createAndDeleteNamespace(node.Name)
	e.drainNode(node.Name, resized, e.runPodWithExtendedResource(node.Name))
	e.DeleteObjects(node, slice)
	e.waitForCreatedPods(churn, routinePodCount)
	churn.Stop()

	last := e.waitUntilCurrent(allClusters...)
	verdicts := e.readVerdicts(etcdCluster, first, last)
	require.Greater(t, len(verdicts), 2*routinePodCount)
	require.Equal(t, verdicts, e.readVerdicts(apiServerCluster, first, last))
	require.Equal(t, verdicts, e.readVerdicts(revisionsCluster, first, last))
	for _, cluster := range allClusters {
		require.Empty(t, e.listLostWindows(cluster, first))
	}
	t.Logf("%d pods, %d revisions, %d actions", churn.CreatedCount.Load(), last-first, len(verdicts))
	for _, alert := range e.listAlerts(etcdCluster) {
		if alert.Severity == api.SeverityCritical {
			e.requireDoubleAllocation(history, alert)
		} else {
			t.Logf("warning: %s %s", alert.ID, alert.Summary)
		}
	}
	require.NoError(t, etcdRecorder.Stop())
	require.NoError(t, apiServerRecorder.Stop())
	requireIdenticalActions(t, etcdPath, apiServerPath, last, routinePodCount)
}

// requireIdenticalActions checks that a recording that started later has the actions of an earlier one, up to last.
func requireIdenticalActions(t *testing.T, earlierPath, laterPath string, last int64, minimumCount int) {
	readLines := func(path string) (lines []string) {
		actions, err := recording.ReadAll(t.Context(), path)
		require.NoError(t, err)
		// The first action is the snapshot, and the second links to it.
		for _, recorded := range actions[2:] {
			// Time and Replayed say when an agent learned of the commit, and are no part of an action's digest.
			if recorded.Cluster, recorded.Time, recorded.Replayed = "", 0, false; recorded.Version <= last {
				lines = append(lines, string(action.AppendJSON(nil, &recorded)))
			}
		}
		return lines
	}
	earlier, later := readLines(earlierPath), readLines(laterPath)
	require.Greater(t, len(later), minimumCount)
	require.Equal(t, earlier[len(earlier)-len(later):], later)
}

// runJob completes a Job whose finished pods, which remain, request more CPU in total than the workers have.
func (e *environment) runJob() {
	const completionCount int32 = 30
	job := &batchv1.Job{ObjectMeta: metav1.ObjectMeta{Namespace: "acme", Name: "batch"}}
	job.Spec.Completions, job.Spec.Parallelism = new(completionCount), new(completionCount/2)
	job.Spec.Template.Annotations = map[string]string{workload.LifetimeAnnotation: "100ms"}
	job.Spec.Template.Spec = kubetest.NewPod("", "", "500m").Spec
	e.CreateObjects(job)
	controlplane.WaitForSuccess(e.t, func() error {
		current, err := e.Client.BatchV1().Jobs(job.Namespace).Get(e.t.Context(), job.Name, metav1.GetOptions{})
		if err == nil && current.Status.Succeeded < completionCount {
			return fmt.Errorf("%d of %d pods of the Job succeeded", current.Status.Succeeded, completionCount)
		}
		return err
	})
}

// restartDriver publishes a new generation, deletes the slices and publishes generation 1, one slice at a time.
func (e *environment) restartDriver(node string) {
	const stepInterval = 300 * time.Millisecond
	first, second := kubetest.NewSlicePair(node, 2)
	for _, step := range []func(*resourcev1.ResourceSlice){
		func(slice *resourcev1.ResourceSlice) { e.ReplaceObject(driverActor, slice) },
		func(slice *resourcev1.ResourceSlice) { e.DeleteObjects(slice) },
		func(slice *resourcev1.ResourceSlice) {
			slice.Spec.Pool.Generation = 1
			e.CreateObjects(slice)
		},
	} {
		step(first)
		time.Sleep(stepInterval)
		step(second)
		time.Sleep(stepInterval)
	}
}

// resizePod makes one resize that is granted and one that is infeasible.
func (e *environment) resizePod(pod *corev1.Pod) {
	requestCPU := func(cpu string) {
		patch := fmt.Appendf(nil, `{"spec":{"containers":[{"name":%q,"resources":{"requests":{"cpu":%q}}}]}}`, kubetest.Container, cpu)
		_, err := e.Client.CoreV1().Pods(pod.Namespace).Patch(e.t.Context(), pod.Name, types.StrategicMergePatchType, patch, metav1.PatchOptions{}, "resize")
		require.NoError(e.t, err)
	}
	requestCPU("7")
	e.waitForPod(pod, func(pod *corev1.Pod) bool {
		return pod.Status.ContainerStatuses[0].AllocatedResources.Cpu().Value() == 7
	})
	requestCPU("100")
	e.waitForPod(pod, func(pod *corev1.Pod) bool { return pod.Status.Conditions[0].Type == corev1.PodResizePending })
}

func (e *environment) runRejectedPod(node string) {
	pod := kubetest.NewPod("acme", "rejected", "100")
	pod.Spec.NodeName = node
	e.CreateObjects(pod)
	e.waitForPod(pod, func(pod *corev1.Pod) bool { return pod != nil && workload.IsFinished(pod) })
}

func (e *environment) runPodWithExtendedResource(node string) *corev1.Pod {
	const resourceName = "example.com/gpu"
	class := &resourcev1.DeviceClass{ObjectMeta: metav1.ObjectMeta{Name: "extended"}, Spec: resourcev1.DeviceClassSpec{ExtendedResourceName: new(resourceName)}}
	pod := restrictToNode(kubetest.NewPod("acme", "extended", "100m"), node)
	pod.Spec.Containers[0].Resources.Limits = kubetest.NewResources(resourceName, "1")
	e.CreateObjects(class, pod)
	e.waitForPod(pod, isRunning)
	return pod
}

// createAndDeleteNamespace deletes a namespace that has a quota, a policy and a running pod with a claim.
func (e *environment) createAndDeleteNamespace(node string) {
	const name = "initech"
	e.createTenantNamespace(name, name)
	quota := kubetest.NewQuota(name, "compute", "requests.cpu", "100m")
	e.CreateObjects(quota)
	controlplane.WaitForSuccess(e.t, func() error {
		current, err := e.Client.CoreV1().ResourceQuotas(name).Get(e.t.Context(), quota.Name, metav1.GetOptions{})
		if err == nil && len(current.Status.Used) == 0 {
			return fmt.Errorf("quota %s has no status", quota.Name)
		}
		return err
	})
	e.runPodOnNode(name, "last", node)
	e.DeleteObjects(kubetest.NewNamespace(name, name))
	controlplane.WaitForSuccess(e.t, func() error {
		if current, err := e.Client.CoreV1().Namespaces().Get(e.t.Context(), name, metav1.GetOptions{}); !apierrors.IsNotFound(err) {
			return fmt.Errorf("namespace %s is not deleted: %v", name, current.Status)
		}
		return nil
	})
}

func (e *environment) drainNode(node string, pods ...*corev1.Pod) {
	_, err := e.Client.CoreV1().Nodes().Patch(e.t.Context(), node, types.MergePatchType, []byte(`{"spec":{"unschedulable":true}}`), metav1.PatchOptions{})
	require.NoError(e.t, err)
	for _, pod := range pods {
		require.NoError(e.t, e.Client.CoreV1().Pods(pod.Namespace).EvictV1(e.t.Context(), &policyv1.Eviction{ObjectMeta: pod.ObjectMeta}))
		e.waitForPod(pod, func(pod *corev1.Pod) bool { return pod == nil })
	}
}
