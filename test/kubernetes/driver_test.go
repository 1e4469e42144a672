//go:build kubernetes

package kubernetes

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

const driverActor = "gpu-driver"

// driverBug is a republish of an 80Gi GPU whose partition "held" is allocated at 60Gi. It makes the scheduler
// compute that the partition "second" fits.
type driverBug struct {
	effect         api.RepublishEffect
	memoryByDevice map[string]string
}

var (
	droppedDevice = driverBug{api.EffectDropped, map[string]string{"second": "60Gi"}}
	loweredCost   = driverBug{api.EffectRepriced, map[string]string{"held": "10Gi", "second": "60Gi"}}
	driverBugs    = []driverBug{droppedDevice, loweredCost}
)

// injectedBug is a driverBug on a node of its own.
type injectedBug struct {
	driverBug
	node             string
	republishVersion int64
}

func (e *environment) injectBug(bug driverBug, node string) injectedBug {
	e.CreateObjects(newReservedNode(node), kubetest.NewSlice(node, map[string]string{"held": "60Gi"}))
	e.runPodOnNode("globex", "holder-"+node, node)
	return injectedBug{bug, node, e.ReplaceObject(driverActor, kubetest.NewSlice(node, bug.memoryByDevice))}
}

// triggerOvercommit submits the pod that the scheduler wrongly fits on the node of bug.
func (e *environment) triggerOvercommit(bug injectedBug) {
	e.runPodOnNode("acme", bug.node, bug.node)
}

func requireOvercommitAlert(t testing.TB, bug injectedBug, alert api.Alert) {
	t.Helper()
	require.Equal(t, []api.Rule{api.RuleCounterOvercommit}, alert.Rules)
	require.Equal(t, "kube-scheduler", alert.Actor)
	require.True(t, alert.ActorInferred)
	require.Len(t, alert.Evidence, 1)
	evidence := alert.Evidence[0]
	require.Contains(t, evidence.Summary, "120Gi of 80Gi")
	require.Contains(t, evidence.Change, "acme/"+bug.node)
	require.Len(t, evidence.Republishes, 1)
	require.Equal(t, bug.republishVersion, evidence.Republishes[0].Version)
	require.Equal(t, bug.effect, evidence.Republishes[0].Effect)
	require.Equal(t, driverActor, evidence.Republishes[0].Actor)
}

func TestSchedulerOvercommitRaisesOneAlertThatNamesRepublish(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{WithControllers: true})
	history := e.recordClaimHistory()
	e.startBothAgents()
	recorder, recordingPath := e.startRecorder(apiServerCluster)
	harness.RunCommand(t, 0, "scan", "--kubeconfig="+e.Kubeconfig)

	var bugs []injectedBug
	for _, bug := range driverBugs {
		bugs = append(bugs, e.injectBug(bug, "node-"+string(bug.effect)))
		e.triggerOvercommit(bugs[len(bugs)-1])
	}
	require.NoError(t, recorder.Stop())
	e.waitUntilCurrent(bothClusters...)
	var text strings.Builder
	for _, cluster := range bothClusters {
		alerts := e.listAlerts(cluster)
		require.Len(t, alerts, len(bugs))
		for index, bug := range bugs {
			requireOvercommitAlert(t, bug, alerts[index])
			require.NoError(t, display.WriteAlert(&text, &alerts[index]))
		}
	}
	t.Log(&text)

	output, _ := harness.RunCommand(t, 1, "check", "--output=json", recordingPath)
	var expected []api.Verdict
	for _, alert := range e.listAlerts(apiServerCluster) {
		expected = append(expected, api.Verdict{ID: alert.ID, Verdict: api.OutcomeViolation, Rules: alert.Rules})
	}
	require.Equal(t, expected, decodeLines[api.Verdict](t, output))

	// Without history, a scan sees the dropped device but not the lowered cost.
	output, _ = harness.RunCommand(t, 1, "scan", "--kubeconfig="+e.Kubeconfig, "--output=json")
	findings := decodeLines[api.Finding](t, output)
	require.Len(t, findings, 1)
	require.Equal(t, api.RuleUnknownDevice, findings[0].Rule)
	output, summary := harness.RunCommand(t, 1, "scan", "--kubeconfig="+e.Kubeconfig)
	require.Contains(t, output, "globex/holder-node-dropped")
	t.Log(output, summary)

	// The scheduler's double allocation is rare, so one is written directly to exercise its confirmation.
	claim := kubetest.NewClaim("acme", "duplicate")
	e.CreateObjects(claim)
	_, err := e.Client.ResourceV1().ResourceClaims("acme").UpdateStatus(t.Context(), kubetest.AllocateClaim(claim, bugs[1].node, "held"), metav1.UpdateOptions{})
	require.NoError(t, err)
	e.waitUntilCurrent(bothClusters...)
	for _, cluster := range bothClusters {
		alerts := e.listAlerts(cluster)
		require.Len(t, alerts, len(bugs)+1)
		e.requireDoubleAllocation(history, alerts[len(bugs)])
	}
}

func TestIncompleteAndOversizedPoolsRaiseNoFalseAlert(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{WithControllers: true})
	e.startBothAgents()
	attachedRevision := e.waitUntilCurrent(bothClusters...)

	// Only the first slice of generation 2 exists. Its limit fits both devices, and that of generation 1 only one.
	first, second := kubetest.NewSlicePair("incomplete", 1)
	first.Spec.SharedCounters[0].Counters["memory"] = resourcev1.Counter{Value: resource.MustParse("40Gi")}
	e.CreateObjects(first, second)
	first, _ = kubetest.NewSlicePair("incomplete", 2)
	e.ReplaceObject(driverActor, first)
	for _, slice := range kubetest.NewOversizedPool("oversized") {
		e.CreateObjects(slice)
	}
	e.CreateObjects(newReservedNode("incomplete"), newReservedNode("oversized"))
	e.runPodOnNode("acme", "large", "oversized")
	e.runPodOnNode("acme", "first", "incomplete")
	e.runPodOnNode("acme", "second", "incomplete")
	e.waitUntilCurrent(bothClusters...)
	for _, cluster := range bothClusters {
		require.Empty(t, e.listAlerts(cluster))
		require.Empty(t, e.listLostWindows(cluster, attachedRevision))
	}
}

func TestScanAppliesTheExceptionsOfItsConfiguration(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{WithControllers: true})
	e.injectBug(droppedDevice, "node")
	harness.RunCommand(t, 1, "scan", "--kubeconfig="+e.Kubeconfig)
	const exception = "exceptions: [{rule: unknown-device, reason: known, expires: 2100-01-01T00:00:00Z}]"
	_, summary := harness.RunCommand(t, 0, "scan", "--kubeconfig="+e.Kubeconfig, "--config", harness.WriteFile(t, "config.yaml", exception))
	require.Contains(t, summary, "Findings that an exception covers: 1")
}
