//go:build kubernetes

package kubernetes

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/intstr"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/response"
	"github.com/to-harbor/plimsoll/internal/response/eviction"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

// runRemediate repeats the command while it refuses an unchecked cluster, which a late heartbeat can cause.
func (e *environment) runRemediate(expectedExitCode int, arguments ...string) (stdout, stderr string) {
	e.t.Helper()
	const exitUnchecked = 3
	var exitCode int
	controlplane.WaitForSuccess(e.t, func() error {
		var output, errorOutput strings.Builder
		command := exec.CommandContext(e.t.Context(), harness.Binary, append([]string{"remediate", "--server=" + e.servers, "--kubeconfig=" + e.Kubeconfig}, arguments...)...)
		command.Stdout, command.Stderr = &output, &errorOutput
		_ = command.Run()
		stdout, stderr, exitCode = output.String(), errorOutput.String(), command.ProcessState.ExitCode()
		if exitCode == exitUnchecked {
			return errors.New(stderr)
		}
		return nil
	})
	require.Equal(e.t, expectedExitCode, exitCode, "%s\n%s", stdout, stderr)
	return stdout, stderr
}

func TestRemediateClearsOvercommitOfScheduler(t *testing.T) {
	t.Parallel()
	const node = "gpu-1"
	e := startEnvironment(t, controlplane.Options{WithControllers: true})
	e.startAgent(apiServerCluster)
	e.waitUntilCurrent(apiServerCluster)
	e.triggerOvercommit(e.injectBug(droppedDevice, node))
	e.waitUntilCurrent(apiServerCluster)
	alerts := e.listAlerts(apiServerCluster)
	require.Len(t, alerts, 1)
	id := alerts[0].ID + ":" + string(api.RuleCounterOvercommit)
	e.waitForIncidentOnAllNodes(id)
	ctx, core := t.Context(), e.Client.CoreV1()
	getPod := func(namespace, name string) *corev1.Pod {
		pod, err := core.Pods(namespace).Get(ctx, name, metav1.GetOptions{})
		require.NoError(t, err)
		return pod
	}
	isCordoned := func() bool {
		read, err := core.Nodes().Get(ctx, node, metav1.GetOptions{})
		require.NoError(t, err)
		return read.Spec.Unschedulable
	}

	stdout, _ := e.runRemediate(0, id)
	t.Log(stdout)
	require.Regexp(t, `(?s)Evict 1 pod:.*acme/gpu-1 +acme +gpu-1 +offender.*120Gi of 80Gi.*then at 60Gi of 80Gi`, stdout)
	stdout, _ = e.runRemediate(0, id, "--output=json")
	plan := decodeLines[response.Plan](t, stdout)[0]

	_, stderr := e.runRemediate(2, id, "--apply", "--plan=000000000000")
	require.Contains(t, stderr, "the plan 000000000000 is stale")

	described, err := e.cellClient.DescribeCluster(ctx, apiServerCluster)
	require.NoError(t, err)
	executor := eviction.Executor{Client: core, Identity: "another", ReportChange: func(string) {}}
	require.ErrorContains(t, executor.Check(ctx, &plan), "the kubeconfig is not that of cluster "+apiServerCluster)
	executor.Identity = described.Identity
	require.NoError(t, executor.Check(ctx, &plan))
	replaced := response.Plan{Evictions: []response.Pod{{UID: "earlier", Namespace: "acme", Name: node}}}
	require.ErrorContains(t, executor.Check(ctx, &replaced), "the plan is stale: pod acme/gpu-1 has the UID")
	require.True(t, apierrors.IsConflict(executor.Apply(ctx, &replaced)), "the eviction has a precondition on the UID")
	withEndedHolder := plan
	withEndedHolder.Kept = []response.Pod{{UID: "ended", Namespace: "globex", Name: "ended"}}
	require.ErrorContains(t, executor.Check(ctx, &withEndedHolder), "the plan is stale: pod globex/ended no longer exists")

	// No disruption controller runs, so the test states the budget's status.
	budgets := e.Client.PolicyV1().PodDisruptionBudgets("acme")
	budget, err := budgets.Create(ctx, &policyv1.PodDisruptionBudget{
		ObjectMeta: metav1.ObjectMeta{Name: "keep-all"},
		Spec:       policyv1.PodDisruptionBudgetSpec{Selector: &metav1.LabelSelector{}, MinAvailable: new(intstr.FromInt32(1))},
	}, metav1.CreateOptions{})
	require.NoError(t, err)
	budget.Status = policyv1.PodDisruptionBudgetStatus{ObservedGeneration: budget.Generation, DesiredHealthy: 1, ExpectedPods: 1}
	_, err = budgets.UpdateStatus(ctx, budget, metav1.UpdateOptions{})
	require.NoError(t, err)
	_, stderr = e.runRemediate(2, id, "--apply")
	require.Regexp(t, "disruption budget keep-all.*nothing was changed", stderr)
	require.NoError(t, budgets.Delete(ctx, budget.Name, metav1.DeleteOptions{}))
	require.False(t, isCordoned())
	require.Nil(t, getPod("acme", node).DeletionTimestamp)

	_, stderr = e.runRemediate(0, id, "--apply", "--plan="+plan.ID)
	require.Regexp(t, `(?s)Cordoned gpu-1.*Evicted acme/gpu-1.*The cell confirms`, stderr)
	require.True(t, isCordoned())
	require.Nil(t, getPod("globex", "holder-"+node).DeletionTimestamp)
	e.waitUntilCurrent(apiServerCluster)
	require.Len(t, e.listAlerts(apiServerCluster), 1)
	stdout, _ = e.runRemediate(0, id, "--apply")
	require.Contains(t, stdout, "nothing to do")

	stdout, _ = harness.RunCommand(t, 0, "incidents", "report", id, "--server="+e.servers)
	t.Log(stdout)
	require.Regexp(t, fmt.Sprintf(`(?s)began +%s .*kube-scheduler.*likely cause.*ended .*globex +claim globex/holder-gpu-1 +60Gi +victim`, alerts[0].ID), stdout)
	require.NotContains(t, stdout, "no known end")
}

func TestRemediateEvictsAnUnscheduledOffenderOfAQuota(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{APIServerArguments: []string{"--disable-admission-plugins=ResourceQuota"}})
	// A warning would open its incident only after a minute.
	e.runConfigCommand(0, "apply", "rules: {quota-exceeded: {severity: critical}}")
	quotas, limits := e.Client.CoreV1().ResourceQuotas("acme"), corev1.ResourceList{corev1.ResourceRequestsCPU: resource.MustParse("2")}
	quota, err := quotas.Create(t.Context(), &corev1.ResourceQuota{ObjectMeta: metav1.ObjectMeta{Name: "cpu"}, Spec: corev1.ResourceQuotaSpec{Hard: limits}}, metav1.CreateOptions{})
	require.NoError(t, err)
	quota.Status.Hard = limits
	_, err = quotas.UpdateStatus(t.Context(), quota, metav1.UpdateOptions{})
	require.NoError(t, err)
	e.CreateObjects(kubetest.NewPod("acme", "fitting", "2"))
	e.startAgent(apiServerCluster)
	e.waitUntilCurrent(apiServerCluster)
	e.CreateObjects(kubetest.NewPod("acme", "excess", "1"))
	e.waitUntilCurrent(apiServerCluster)
	alerts := e.listAlerts(apiServerCluster)
	require.Len(t, alerts, 1)
	id := alerts[0].ID + ":" + string(api.RuleQuotaExceeded)
	e.waitForIncidentOnAllNodes(id)

	stdout, stderr := e.runRemediate(0, id, "--apply")
	require.Regexp(t, `(?s)Evict 1 pod:.*acme/excess +acme +offender`, stdout)
	require.Regexp(t, `(?s)Evicted acme/excess.*The cell confirms`, stderr)
}

func (e *environment) waitForIncidentOnAllNodes(id string) {
	for _, cellNode := range e.nodeClients {
		controlplane.WaitForSuccess(e.t, func() error {
			_, err := cellNode.Incident(e.t.Context(), id)
			return err
		})
	}
}
