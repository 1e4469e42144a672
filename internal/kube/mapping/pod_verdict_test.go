package mapping_test

import (
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/ledger"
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
			c := newCheckedCluster(t)
			c.requirePut(kubetest.NewNode("node", "8"))
			c.requirePut(grantCPU(newScheduledPod("batch", "6"), "6"))
			c.requirePut(grantCPU(newScheduledPod("web", "2"), "2"))
			c.requirePut(grant, api.RuleAdmissionOvercommit)
			c.ledger = ledger.New("test", ledger.Options{})
			c.requireSnapshot(api.RuleAdmissionOvercommit)
			c.requirePut(release)
			c.requirePut(newScheduledPod("late", "3"), api.RuleNodeOvercommit)
		}
	}
}

func TestSnapshotOfSchedulerOvercommitIsCritical(t *testing.T) {
	c := newCheckedCluster(t)
	c.putObject(kubetest.NewNode("node", "8"))
	c.putObject(grantCPU(newScheduledPod("first", "6"), "6"))
	c.putObject(newScheduledPod("second", "6"))
	c.requireSnapshot(api.RuleNodeOvercommit)
}

func TestSnapshotOfResizeWithoutReportedGrantIsNotCritical(t *testing.T) {
	c := newCheckedCluster(t)
	pod := newScheduledPod("web", "100")
	pod.Generation, pod.Status.StartTime = 2, new(metav1.Now())
	c.putObject(kubetest.NewNode("node", "8"))
	c.putObject(pod)
	c.requireSnapshot(api.RuleAdmissionOvercommit)
}

func TestQuotaAppliesAgainAfterUnlimitedNamespaceIsDeleted(t *testing.T) {
	c := newCheckedCluster(t)
	unlimited := kubetest.NewNamespace("dev", "acme")
	c.requirePut(unlimited)
	c.requirePut(kubetest.NewNamespace("prod", "acme"))
	c.requirePut(kubetest.NewPolicy("prod", "deny"))
	c.requirePut(kubetest.NewQuota("prod", "compute", "cpu", "3"))
	c.requirePut(newScheduledPod("first", "2"))
	unlimited.DeletionTimestamp = new(metav1.Now())
	c.requirePut(unlimited)
	c.requireDelete(unlimited)
	c.requirePut(newScheduledPod("second", "2"), api.RuleQuotaExceeded)
}
