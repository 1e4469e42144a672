//go:build kubernetes

package kubernetes

import (
	"fmt"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// violationKind is a fault that raises one alert and opens one incident of rule.
type violationKind struct {
	rule api.Rule
	// inject commits the fault with objects whose names contain name, and returns those whose deletion ends it.
	inject func(e *environment, name string) []commit.Object
}

var violationKinds = []violationKind{
	{api.RuleCounterOvercommit, func(e *environment, name string) []commit.Object { return e.injectDriverBug(droppedDevice, name) }},
	{api.RuleNodeOvercommit, func(e *environment, name string) []commit.Object {
		return e.bindTwoPods(newReservedNode(name), func(pod *corev1.Pod) {
			pod.Spec.Containers[0].Resources.Requests = kubetest.NewResources("cpu", "5")
		})
	}},
	{api.RuleHostAccess, func(e *environment, name string) []commit.Object {
		pod := restrictToNode(kubetest.NewPod("acme", name, "100m"), name)
		pod.Spec.HostPID = true
		return e.schedulePod(newReservedNode(name), pod)
	}},
	{api.RuleDedicatedResource, func(e *environment, name string) []commit.Object {
		node := newReservedNode(name)
		node.Labels[adapters.TenantLabel] = "acme"
		return e.schedulePod(node, restrictToNode(kubetest.NewPod("globex", name, "100m"), name))
	}},
	{api.RuleCounterOvercommit, func(e *environment, name string) []commit.Object { return e.injectDriverBug(loweredCost, name) }},
	{api.RuleForeignRoleBinding, func(e *environment, name string) []commit.Object {
		binding := &rbacv1.RoleBinding{
			ObjectMeta: metav1.ObjectMeta{Namespace: "acme", Name: name},
			RoleRef:    rbacv1.RoleRef{Kind: "ClusterRole", Name: "edit"},
			Subjects:   []rbacv1.Subject{{Kind: rbacv1.ServiceAccountKind, Namespace: "globex", Name: "default"}},
		}
		e.CreateObjects(binding)
		return []commit.Object{binding}
	}},
	{api.RuleHostPortConflict, func(e *environment, name string) []commit.Object {
		return e.bindTwoPods(newReservedNode(name), func(pod *corev1.Pod) {
			pod.Spec.Containers[0].Ports = []corev1.ContainerPort{{ContainerPort: 443, HostPort: 443}}
		})
	}},
	// This exceeds both a card of HAMi and its node.
	{api.RuleCounterOvercommit, func(e *environment, name string) []commit.Object {
		node := newReservedNode(name)
		node.Annotations = map[string]string{"hami.io/node-nvidia-register": "GPU-0,10,1000,100,T4,0,true:"}
		return e.bindTwoPods(node, func(pod *corev1.Pod) {
			pod.Annotations = map[string]string{"hami.io/vgpu-devices-allocated": "GPU-0,NVIDIA,600,10:;"}
			pod.Spec.Containers[0].Resources.Requests = kubetest.NewResources("cpu", "5")
		})
	}},
}

func (e *environment) injectDriverBug(bug driverBug, node string) []commit.Object {
	e.triggerOvercommit(e.injectBug(bug, node))
	return []commit.Object{
		kubetest.NewPod("acme", node, "100m"), kubetest.NewPod("globex", "holder-"+node, "100m"),
		kubetest.NewClaim("acme", node), kubetest.NewClaim("globex", "holder-"+node),
	}
}

// schedulePod creates node and pod, and waits until kube-scheduler has bound the pod and it runs.
func (e *environment) schedulePod(node *corev1.Node, pod *corev1.Pod) []commit.Object {
	e.CreateObjects(node, pod)
	e.waitForPod(pod, isRunning)
	return []commit.Object{pod}
}

// bindTwoPods creates node, and binds two pods to it as a faulty scheduler would.
func (e *environment) bindTwoPods(node *corev1.Node, editPod func(*corev1.Pod)) (pods []commit.Object) {
	e.CreateObjects(node)
	for index := range 2 {
		pod := newUnscheduledPod("acme", fmt.Sprint(node.Name, "-", index), "100m")
		editPod(pod)
		require.NoError(e.t, e.createAndBindPod(e.t.Context(), pod, node.Name))
		pods = append(pods, pod)
	}
	return pods
}
