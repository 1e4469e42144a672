//go:build kubernetes

package kubernetes

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

func (e *environment) waitForCoverage(cluster, text string, isExpected bool) {
	e.t.Helper()
	e.waitForStatus(cluster, func(status api.ClusterStatus) bool {
		return strings.Contains(fmt.Sprint(status.Coverage), text) == isExpected
	})
}

func TestOwnCounterOnACustomResourceWorksFromTheManual(t *testing.T) {
	t.Parallel()
	example := harness.ListManualExamples(t, "guides/own-counters.md", "The seats of a license")[0]
	e := startEnvironment(t, controlplane.Options{})
	e.CreateObjects(kubetest.NewNode("node", "8"))
	e.startBothAgents()
	attachedRevision := e.waitUntilCurrent(bothClusters...)

	// The agents follow the configuration without a restart.
	e.runConfigCommand(0, "apply", example)
	const undefinedGap = "the own counter seats reads licenseservers.example.com, which the cluster does not define"
	for _, cluster := range bothClusters {
		e.waitForCoverage(cluster, undefinedGap, true)
	}
	runner := newStepRunner(e)
	runner.defineResource(customResource{Group: "example.com", Version: "v1", Kind: "LicenseServer", Plural: "licenseservers", Scope: "Cluster"})
	runner.applySteps([]caseStep{{Operation: "create", Object: []byte(
		`{"apiVersion": "example.com/v1", "kind": "LicenseServer", "metadata": {"name": "matlab"}, "spec": {"seats": 2}}`)}})
	for _, name := range []string{"first", "unlicensed", "second", "third"} {
		pod := kubetest.NewPod("acme", name, "10m")
		if name != "unlicensed" {
			pod.Labels = map[string]string{"example.com/license": "matlab"}
		}
		e.placePodOnNode(pod, "node")
	}
	e.waitUntilCurrent(bothClusters...)
	for _, cluster := range bothClusters {
		e.waitForCoverage(cluster, "own counter", false)
		require.Empty(t, e.listLostWindows(cluster, attachedRevision), cluster)
		alerts := e.listAlerts(cluster)
		require.Len(t, alerts, 1, cluster)
		require.Equal(t, []api.Rule{api.RuleQuotaExceeded}, alerts[0].Rules)
		require.Equal(t, api.Subject{Family: "quota", Counter: "own/seats/matlab", Resource: "seats"}, alerts[0].Evidence[0].Subject)
		require.Contains(t, alerts[0].Summary, "3 of 2")
		require.Equal(t, "pod third", alerts[0].Evidence[0].Holders[0].Name)
	}
}

func TestChartGrantsTheResourcesOfOwnCounters(t *testing.T) {
	t.Parallel()
	values := harness.WriteFile(t, "values.yaml", harness.ListManualExamples(t, "guides/own-counters.md", "The seats of a license")[1])
	directory := t.TempDir()
	runHelm(t, 0, "template", "agent", "../../deploy/helm/plimsoll-agent", "--values="+values,
		"--set=cluster=eu-1,image.repository=plimsoll,servers={https://cell},credentialsSecret=credentials", "--output-dir="+directory)
	rendered, err := os.ReadFile(filepath.Join(directory, "plimsoll-agent", "templates", "rbac.yaml"))
	require.NoError(t, err)
	require.Contains(t, string(rendered), "  - apiGroups: [\"example.com\"]\n    resources: [\"licenseservers\"]\n    verbs: [list, watch]\n")
}
