package adapters_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func newQuotaCreatedAt(name string, unixSeconds int64, cpu string) *corev1.ResourceQuota {
	return &corev1.ResourceQuota{
		ObjectMeta: metav1.ObjectMeta{Namespace: "prod", Name: name, CreationTimestamp: metav1.Unix(unixSeconds, 0)},
		Status:     corev1.ResourceQuotaStatus{Hard: kubetest.NewResources("cpu", cpu)},
	}
}

func newPodCreatedAt(unixSeconds, generation int64) *corev1.Pod {
	pod := kubetest.NewPod("prod", "web", "2")
	pod.CreationTimestamp, pod.Generation = metav1.Unix(unixSeconds, 0), generation
	return pod
}

func TestSnapshotBlamesNoUnchangedPodThatPrecedesItsQuota(t *testing.T) {
	for pod, expectedRules := range map[*corev1.Pod][]api.Rule{
		newPodCreatedAt(99, 1): nil, newPodCreatedAt(99, 2): {api.RuleQuotaExceeded}, newPodCreatedAt(100, 1): {api.RuleQuotaExceeded},
	} {
		c := kubetest.NewCluster(t)
		c.RequirePut(pod)
		c.MapPut(newQuotaCreatedAt("new", 100, "1"))
		c.RequireSnapshot(expectedRules...)
		require.Len(t, c.Ledger.Findings(), 1)
	}
}

func TestCommitOfAPodExceedsItsQuotaWhateverItsCreationTime(t *testing.T) {
	c := kubetest.NewCluster(t)
	c.RequirePut(newQuotaCreatedAt("new", 100, "1"))
	c.RequirePut(newPodCreatedAt(99, 1), api.RuleQuotaExceeded)
}

// TestSnapshotOfAPodAndItsSecondQuotaIsUncertain is an expected failure.
func TestSnapshotIsUncertainAboutAQuotaThatIsNewerThanItsPod(t *testing.T) {
	c := kubetest.NewCluster(t)
	c.RequirePut(newQuotaCreatedAt("old", 98, "8"))
	c.RequirePut(newPodCreatedAt(99, 1))
	c.MapPut(newQuotaCreatedAt("new", 100, "1"))
	require.Equal(t, "unordered-limit", c.ApplySnapshot().Evidence[0].Uncertainty.Reason)
}
