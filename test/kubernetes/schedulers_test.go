//go:build kubernetes && schedulers

package kubernetes

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/tools/cache"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
	"github.com/to-harbor/plimsoll/test/kubernetes/workload"
)

// These tests run real schedulers, which `make test-schedulers` builds. The nodes and their GPUs are API objects only.

var (
	schedulersDirectory = flag.String("schedulers", "", "output directory of build_schedulers.sh")
	workloadCount       = flag.Int("workloads", 1000, "workloads that each scheduler places")
)

const (
	// workloadLabel holds the name of a pod's workload.
	workloadLabel = "test.plimsoll.io/workload"
	// maxPendingWorkloads is more than the queues admit, so that their limits are what holds work back.
	maxPendingWorkloads = 80
)

// schedulerEnvironment is an environment with one scheduler's definitions.
type schedulerEnvironment struct {
	*environment
	random *rand.Rand
}

func startSchedulerEnvironment(t *testing.T, scheduler string) *schedulerEnvironment {
	e := &schedulerEnvironment{startEnvironment(t, controlplane.Options{WithControllers: true}), rand.New(rand.NewPCG(1, 1))}
	// The agents start first, so that they have to detect the definitions.
	e.startBothAgents()
	manifest, err := os.ReadFile(filepath.Join(*schedulersDirectory, "definitions", scheduler+".yaml"))
	require.NoError(t, err)
	definitions := controlplane.ParseManifest(t, string(manifest))
	e.CreateObjects(definitions...)
	for _, definition := range definitions {
		controlplane.WaitForSuccess(t, func() error {
			path := "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/" + definition.GetName()
			content, err := e.Client.CoreV1().RESTClient().Get().AbsPath(path).DoRaw(t.Context())
			if err == nil && !strings.Contains(string(content), "InitialNamesAccepted") {
				err = fmt.Errorf("%s is not established", definition.GetName())
			}
			return err
		})
	}
	e.waitUntilCurrent(bothClusters...)
	return e
}

func (e *schedulerEnvironment) createManifest(format string, arguments ...any) int64 {
	e.t.Helper()
	return e.CreateObjects(controlplane.ParseManifest(e.t, fmt.Sprintf(format, arguments...))...)
}

func (e *schedulerEnvironment) patchStatus(resource schema.GroupVersionResource, namespace, name, status string) {
	e.t.Helper()
	_, err := dynamic.NewForConfigOrDie(e.Config).Resource(resource).Namespace(namespace).
		Patch(e.t.Context(), name, types.MergePatchType, []byte(`{"status":`+status+`}`), metav1.PatchOptions{}, "status")
	require.NoError(e.t, err)
}

func (e *schedulerEnvironment) startScheduler(environment []string, name string, arguments ...string) *controlplane.Program {
	command := slices.Concat([]string{"env", "KUBECONFIG=" + e.Kubeconfig}, environment, []string{filepath.Join(*schedulersDirectory, "bin", name)}, arguments)
	return controlplane.StartProgram(e.t, command...)
}

// createNode takes members of the flow mappings of metadata and of the resources.
func (e *schedulerEnvironment) createNode(name, metadata, resources string) {
	e.createManifest(`
apiVersion: v1
kind: Node
metadata: {name: %[1]s, %[2]s}
status:
  conditions: [{type: Ready, status: "True"}]
  capacity: &resources {cpu: "64", memory: 512Gi, pods: "110", %[3]s}
  allocatable: *resources`, name, metadata, resources)
}

func (e *schedulerEnvironment) drawLifetime() string {
	return fmt.Sprintf(`%s: "%dms"`, workload.LifetimeAnnotation, 300+e.random.IntN(2000))
}

func (e *schedulerEnvironment) watchPods(handle func(*corev1.Pod)) {
	factory := informers.NewSharedInformerFactory(e.Client, 0)
	_, err := factory.Core().V1().Pods().Informer().AddEventHandler(cache.ResourceEventHandlerFuncs{
		AddFunc:    func(pod any) { handle(pod.(*corev1.Pod)) },
		UpdateFunc: func(_, pod any) { handle(pod.(*corev1.Pod)) },
	})
	require.NoError(e.t, err)
	factory.Start(e.t.Context().Done())
}

// runWorkloads calls create until workloadCount workloads have had a pod bound, and deletes one in eight of those
// pods early. It returns when no pod holds anything, and requires that nothing has alerted.
func (e *schedulerEnvironment) runWorkloads(create func(tenant, name string)) {
	var mutex sync.Mutex
	boundWorkloads := map[string]bool{}
	var deletions []*corev1.Pod
	e.watchPods(func(pod *corev1.Pod) {
		mutex.Lock()
		defer mutex.Unlock()
		if name := pod.Labels[workloadLabel]; name != "" && pod.Spec.NodeName != "" && !boundWorkloads[name] {
			boundWorkloads[name] = true
			if len(boundWorkloads)%8 == 0 {
				deletions = append(deletions, pod)
			}
		}
	})
	countBound := func() int {
		mutex.Lock()
		defer mutex.Unlock()
		for _, pod := range deletions {
			err := e.Client.CoreV1().Pods(pod.Namespace).Delete(e.t.Context(), pod.Name, metav1.DeleteOptions{})
			require.True(e.t, err == nil || apierrors.IsNotFound(err), err)
		}
		deletions = nil
		return len(boundWorkloads)
	}
	for createdCount := 0; countBound() < *workloadCount; createdCount++ {
		controlplane.WaitForSuccess(e.t, func() error {
			if boundCount := countBound(); createdCount-boundCount >= maxPendingWorkloads {
				return fmt.Errorf("%d of %d workloads are bound", boundCount, createdCount)
			}
			return nil
		})
		create([]string{"acme", "globex"}[e.random.IntN(2)], fmt.Sprint("workload-", createdCount))
	}
	e.requireNoAlerts()
}

func (e *schedulerEnvironment) requireNoAlerts() {
	e.waitUntilCurrent(bothClusters...)
	for _, cluster := range bothClusters {
		var summaries []string
		for _, alert := range e.listAlerts(cluster) {
			summaries = append(summaries, alert.ID+" "+alert.Evidence[0].Summary)
		}
		require.Empty(e.t, summaries, cluster)
		status := e.readStatus(cluster)
		e.t.Logf("%s: no alert through version %d; coverage: %v", cluster, status.CheckedVersion, status.Coverage)
	}
}

// requireAlert requires that inject makes both sources raise rule, and no other.
func (e *schedulerEnvironment) requireAlert(rule api.Rule, inject func()) {
	e.t.Helper()
	e.waitUntilCurrent(bothClusters...)
	previousCounts := map[string]int{}
	for _, cluster := range bothClusters {
		previousCounts[cluster] = len(e.listAlerts(cluster))
	}
	inject()
	e.waitUntilCurrent(bothClusters...)
	for _, cluster := range bothClusters {
		alerts := e.listAlerts(cluster)[previousCounts[cluster]:]
		require.Len(e.t, alerts, 1, cluster)
		require.Equal(e.t, []api.Rule{rule}, alerts[0].Rules)
		e.t.Log(alerts[0].ID, alerts[0].Evidence[0].Summary)
	}
}

// bindPod binds as a faulty scheduler would.
func (e *schedulerEnvironment) bindPod(namespace, name, node string) {
	binding := &corev1.Binding{ObjectMeta: metav1.ObjectMeta{Name: name}, Target: corev1.ObjectReference{Kind: "Node", Name: node}}
	require.NoError(e.t, e.Client.CoreV1().Pods(namespace).Bind(e.t.Context(), binding, metav1.CreateOptions{}))
}

// createPod takes members of the flow mappings of the annotations, the labels and the container's limits.
func (e *schedulerEnvironment) createPod(scheduler, namespace, name, annotations, labels, limits string) {
	e.createManifest(`
apiVersion: v1
kind: Pod
metadata: {namespace: %[2]s, name: %[3]s, annotations: {%[4]s}, labels: {%[7]s: %[3]s, %[5]s}}
spec:
  schedulerName: %[1]s
  containers: [{name: main, image: example.invalid/app, resources: {limits: {%[6]s}}}]`,
		scheduler, namespace, name, annotations, labels, limits, workloadLabel)
}
