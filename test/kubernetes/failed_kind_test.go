//go:build kubernetes

package kubernetes

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/dynamic"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

const podGroupDefinition = "podgroups.scheduling.volcano.sh"

// failedKindRun makes PodGroups fail in one way after another.
type failedKindRun struct {
	*environment
	agent       *controlplane.Program
	definitions dynamic.ResourceInterface
	// overcommits holds the revisions that must alert.
	overcommits []int64
}

func (r *failedKindRun) overcommitBriefly() {
	pod := kubetest.NewPod("acme", fmt.Sprint("violation-", len(r.overcommits)), "2")
	r.CreateObjects(pod)
	pods := r.Client.CoreV1().Pods(pod.Namespace)
	require.NoError(r.t, pods.Bind(r.t.Context(), &corev1.Binding{ObjectMeta: pod.ObjectMeta, Target: corev1.ObjectReference{Name: "small"}}, metav1.CreateOptions{}))
	bound, err := pods.Get(r.t.Context(), pod.Name, metav1.GetOptions{})
	require.NoError(r.t, err)
	revision, err := commit.ParseRevision(bound.ResourceVersion)
	require.NoError(r.t, err)
	r.overcommits = append(r.overcommits, revision)
	require.NoError(r.t, pods.Delete(r.t.Context(), pod.Name, *metav1.NewDeleteOptions(0)))
}

func (r *failedKindRun) installPodGroups() {
	newStepRunner(r.environment).defineResource(podGroups)
	r.CreateObjects(controlplane.ParseManifest(r.t, `{apiVersion: scheduling.volcano.sh/v1beta1, kind: PodGroup, metadata: {namespace: acme, name: group}}`)...)
}

func (r *failedKindRun) uninstallPodGroups() {
	require.NoError(r.t, r.writeHole(r.t.Context()))
	require.NoError(r.t, r.definitions.Delete(r.t.Context(), podGroupDefinition, metav1.DeleteOptions{}))
	require.Eventually(r.t, func() bool {
		_, err := r.definitions.Get(r.t.Context(), podGroupDefinition, metav1.GetOptions{})
		return apierrors.IsNotFound(err)
	}, controlplane.WaitTimeout, 10*time.Millisecond)
}

// requireAlerts waits until the over-commits have alerted, in any epoch, and requires that no window was lost.
func (r *failedKindRun) requireAlerts(first int64) {
	r.t.Helper()
	controlplane.WaitForSuccess(r.t, func() error {
		status, err := r.cellClient.Status(r.t.Context())
		require.NoError(r.t, err)
		var actual []int64
		for _, cluster := range status.Clusters {
			require.Empty(r.t, r.listLostWindows(cluster.Cluster, first))
			for _, alert := range r.listAlerts(cluster.Cluster) {
				actual = append(actual, alert.Version)
			}
		}
		if fmt.Sprint(actual) != fmt.Sprint(r.overcommits) {
			return fmt.Errorf("expected alerts at %v, but got %v", r.overcommits, actual)
		}
		return nil
	})
}

func startFailedKindRun(t *testing.T) (r *failedKindRun, first int64) {
	e := startEnvironment(t, controlplane.Options{})
	r = &failedKindRun{environment: e, definitions: dynamic.NewForConfigOrDie(e.Config).Resource(commit.Definitions.Resource)}
	e.CreateObjects(kubetest.NewNode("small", "1"))
	r.installPodGroups()
	r.agent = e.startAgent(apiServerCluster)
	// The versions before the first snapshot are a lost window, so the marker must follow it.
	r.agent.WaitForOutput("following the cluster")
	return r, e.waitUntilCurrent(apiServerCluster)
}

func TestDefinitionEndsWhileOtherKindsAreChecked(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(r *failedKindRun, whileInterrupted func()){
		"paused": func(r *failedKindRun, whileInterrupted func()) {
			require.NoError(r.t, r.agent.Signal(syscall.SIGSTOP))
			// The API server ends the open watches meanwhile.
			time.Sleep(3 * time.Second)
			whileInterrupted()
			require.NoError(r.t, r.agent.Signal(syscall.SIGCONT))
		},
		"stopped": func(r *failedKindRun, whileInterrupted func()) {
			require.NoError(r.t, r.agent.Stop())
			whileInterrupted()
			r.agent.Start()
		},
		"installed and deleted while paused": func(r *failedKindRun, whileInterrupted func()) {
			r.uninstallPodGroups()
			r.waitUntilCurrent(apiServerCluster)

			require.NoError(r.t, r.agent.Signal(syscall.SIGSTOP))
			r.installPodGroups()
			whileInterrupted()
			require.NoError(r.t, r.agent.Signal(syscall.SIGCONT))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, first := startFailedKindRun(t)
			interrupt(r, func() {
				r.overcommitBriefly()
				r.uninstallPodGroups()
				r.overcommitBriefly()
			})
			r.requireAlerts(first)
		})
	}
}

func TestDefinitionWithFailedConversionWebhookIsCoverageGap(t *testing.T) {
	t.Parallel()
	for _, isHung := range []bool{false, true} {
		t.Run(fmt.Sprint("hung=", isHung), func(t *testing.T) {
			t.Parallel()
			r, first := startFailedKindRun(t)
			address := controlplane.ReserveAddress(t)
			if isHung {
				listener, err := net.Listen("tcp", address)
				require.NoError(t, err)
				defer listener.Close()
			}
			patchDefinition := func(patch string) {
				_, err := r.definitions.Patch(t.Context(), podGroupDefinition, types.MergePatchType, []byte(patch), metav1.PatchOptions{})
				require.NoError(t, err)
			}
			const schema = `"schema": {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": true}}`
			patchDefinition(`{"spec": {"conversion": {"strategy": "Webhook", "webhook": {"conversionReviewVersions": ["v1"], "clientConfig": {"url": "https://` + address + `"}}},
				"versions": [{"name": "v1beta1", "served": true, "storage": false, ` + schema + `}, {"name": "v2", "served": true, "storage": true, ` + schema + `}]}}`)
			// The watch cache cannot be filled now, but a list in the stored version needs no conversion.
			r.overcommitBriefly()
			r.requireAlerts(first)
			require.Empty(t, r.readStatus(apiServerCluster).UncoveredWindows)

			_, err := r.Etcd.Client.Put(t.Context(), "/registry/scheduling.volcano.sh/podgroups/acme/new",
				`{"apiVersion":"scheduling.volcano.sh/v2","kind":"PodGroup","metadata":{"namespace":"acme","name":"new","uid":"new"}}`)
			require.NoError(t, err)
			failedAt := time.Now()
			r.overcommitBriefly()
			r.requireAlerts(first)
			t.Logf("the alert took %s", time.Since(failedAt))
			hasGap := func(status api.ClusterStatus) bool {
				return strings.Contains(fmt.Sprint(status.Coverage), "conversion webhook of "+podGroupDefinition)
			}
			r.waitForStatus(apiServerCluster, hasGap)
			if isHung {
				return
			}
			patchDefinition(`{"spec": {"conversion": {"strategy": "None", "webhook": null}}}`)
			r.overcommitBriefly()
			require.NoError(t, r.writeHole(t.Context()))
			r.waitForStatus(apiServerCluster, func(status api.ClusterStatus) bool { return !hasGap(status) })
			r.requireAlerts(first)
		})
	}
}
