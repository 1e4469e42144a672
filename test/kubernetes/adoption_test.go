//go:build kubernetes

package kubernetes

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

const adoptedNamespaceCount = 3500

// forEachNamespace calls change for each of the namespaces to adopt, a few at a time.
func forEachNamespace(change func(name string) error) error {
	var group errgroup.Group
	group.SetLimit(8)
	for index := range adoptedNamespaceCount {
		group.Go(func() error { return change(fmt.Sprint("team-", index)) })
	}
	return group.Wait()
}

// createRunningNamespace creates a namespace without a tenant or a policy, whose running pod fills its quota.
func (e *environment) createRunningNamespace(name string) error {
	ctx, core := e.t.Context(), e.Client.CoreV1()
	quota, pod := kubetest.NewQuota(name, "compute", "requests.cpu", "10m"), kubetest.NewPod(name, "web", "10m")
	pod.Spec.NodeName = "large"
	if _, err := core.Namespaces().Create(ctx, &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: name}}, metav1.CreateOptions{}); err != nil {
		return err
	}
	_, quotaErr := core.ResourceQuotas(name).Create(ctx, quota, metav1.CreateOptions{})
	_, podErr := core.Pods(name).Create(ctx, pod, metav1.CreateOptions{})
	pod.Status.Phase = corev1.PodRunning
	_, quotaStatusErr := core.ResourceQuotas(name).UpdateStatus(ctx, quota, metav1.UpdateOptions{})
	_, podStatusErr := core.Pods(name).UpdateStatus(ctx, pod, metav1.UpdateOptions{})
	return errors.Join(quotaErr, podErr, quotaStatusErr, podStatusErr)
}

func TestLabellingRunningNamespacesLosesNoWindowAndPagesOnce(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{APIServerArguments: []string{"--disable-admission-plugins=ResourceQuota,LimitRanger"}})
	large := kubetest.NewNode("large", "64")
	large.Status.Allocatable[corev1.ResourcePods] = *resource.NewQuantity(adoptedNamespaceCount, resource.DecimalSI)
	intruder := kubetest.NewPod("acme", "intruder", "2")
	e.CreateObjects(large, kubetest.NewNode("small", "1"), intruder)
	require.NoError(t, forEachNamespace(e.createRunningNamespace))
	e.startBothAgents()
	attachedRevision := e.waitUntilCurrent(bothClusters...)

	var breachTime time.Time
	require.NoError(t, forEachNamespace(func(name string) error {
		if name == fmt.Sprint("team-", adoptedNamespaceCount/2) {
			breachTime = time.Now()
			binding := &corev1.Binding{ObjectMeta: intruder.ObjectMeta, Target: corev1.ObjectReference{Name: "small"}}
			if err := e.Client.CoreV1().Pods("acme").Bind(t.Context(), binding, metav1.CreateOptions{}); err != nil {
				return err
			}
		}
		patch := fmt.Sprintf(`{"metadata": {"labels": {%q: %q}}}`, adapters.TenantLabel, name)
		_, err := e.Client.CoreV1().Namespaces().Patch(t.Context(), name, types.MergePatchType, []byte(patch), metav1.PatchOptions{})
		return err
	}))
	time.Sleep(shortPageDelay)
	e.waitUntilCurrent(bothClusters...)
	for _, cluster := range bothClusters {
		require.Empty(t, e.listLostWindows(cluster, attachedRevision), cluster)
		alerts := e.listAlerts(cluster)
		require.Len(t, alerts, 1, cluster)
		require.Equal(t, []api.Rule{api.RuleNodeOvercommit}, alerts[0].Rules)
		t.Logf("%s: the breach alerted after %s", cluster, alerts[0].RaisedAt.Sub(breachTime))
		// The adopted pods have no policy, which is one summary.
		var paged []api.Rule
		for _, incident := range e.listIncidents(cluster) {
			paged = append(paged, incident.Rule)
		}
		require.ElementsMatch(t, []api.Rule{api.RuleNodeOvercommit, api.IncidentExistingConditions}, paged, cluster)
	}
}
