package adapters_test

import (
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func newScheduledPod(name, cpu string) *corev1.Pod {
	return kubetest.BindPod(kubetest.NewPod("prod", name, cpu), "node")
}

func TestReversedKubeletReportsAreNotCritical(t *testing.T) {
	resized := grantCPU(newScheduledPod("web", "6"), "6")
	resized.Generation = 2
	static := newScheduledPod("static", "4")
	static.Status.StartTime = new(metav1.Now())
	static.ManagedFields = []metav1.ManagedFieldsEntry{{Manager: "kubelet", FieldsV1: metav1.NewFieldsV1(`{"f:spec":{"f:nodeName":{}}}`)}}
	evicted := newScheduledPod("batch", "6")
	evicted.Status.Phase = corev1.PodFailed
	for _, grant := range []*corev1.Pod{resized, static} {
		for _, release := range []*corev1.Pod{evicted, grantCPU(newScheduledPod("batch", "2"), "2")} {
			c := kubetest.NewCluster(t)
			c.RequirePut(kubetest.NewNode("node", "8"))
			c.RequirePut(grantCPU(newScheduledPod("batch", "6"), "6"))
			c.RequirePut(grantCPU(newScheduledPod("web", "2"), "2"))
			c.RequirePut(grant, api.RuleAdmissionOvercommit)
			c.Ledger = ledger.New("test", ledger.Options{})
			c.RequireSnapshot(api.RuleAdmissionOvercommit)
			c.RequirePut(release)
			c.RequirePut(newScheduledPod("late", "3"), api.RuleNodeOvercommit)
		}
	}
}

func TestSnapshotOfSchedulerOvercommitIsCritical(t *testing.T) {
	c := kubetest.NewCluster(t)
	c.MapPut(kubetest.NewNode("node", "8"))
	c.MapPut(grantCPU(newScheduledPod("first", "6"), "6"))
	c.MapPut(newScheduledPod("second", "6"))
	c.RequireSnapshot(api.RuleNodeOvercommit)
}

func TestSnapshotOfResizeWithoutReportedGrantIsNotCritical(t *testing.T) {
	c := kubetest.NewCluster(t)
	pod := newScheduledPod("web", "100")
	pod.Generation, pod.Status.StartTime = 2, new(metav1.Now())
	c.MapPut(kubetest.NewNode("node", "8"))
	c.MapPut(pod)
	c.RequireSnapshot(api.RuleAdmissionOvercommit)
}

func TestSnapshotTellsAResizeFromAnotherUpdateOfTheSpec(t *testing.T) {
	for subresource, expectedRule := range map[string]api.Rule{"": api.RuleNodeOvercommit, "resize": api.RuleAdmissionOvercommit} {
		c := kubetest.NewCluster(t)
		pod, fields := grantCPU(newScheduledPod("web", "9"), "9"), metav1.NewFieldsV1(`{"f:spec":{"f:containers":{}}}`)
		pod.Generation = 2
		pod.ManagedFields = []metav1.ManagedFieldsEntry{{Manager: "creator", FieldsV1: fields}, {Manager: "updater", FieldsV1: fields, Subresource: subresource}}
		c.MapPut(kubetest.NewNode("node", "8"))
		c.MapPut(pod)
		c.RequireSnapshot(expectedRule)
	}
}
