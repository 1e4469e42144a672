//go:build kubernetes

package kubernetes

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

const (
	gpuResource = "nvidia.com/gpu"
	gpuDriver   = "gpu.nvidia.com"
)

// limitReceiver is a webhook that keeps the notifications of fleet limits, deduplicated by webhook-id.
type limitReceiver struct{ notifications sync.Map }

func (r *limitReceiver) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	var received api.Notification
	if json.NewDecoder(request.Body).Decode(&received) == nil && received.Data.Incident != nil && received.Data.Incident.Rule == api.IncidentFleetLimitExceeded {
		r.notifications.Store(request.Header.Get("webhook-id"), received)
	}
}

func (r *limitReceiver) listIncidents(kind api.NotificationType) (incidents []*api.Incident) {
	for _, value := range r.notifications.Range {
		if received := value.(api.Notification); received.Type == kind {
			incidents = append(incidents, received.Data.Incident)
		}
	}
	return incidents
}

// startGPUCluster returns a control plane with the nodes h100 and a100, whose agent would send to cell.
func startGPUCluster(t *testing.T, cell *localcell.Cell) *environment {
	e := startControlPlane(t, controlplane.Options{})
	e.cell = cell
	e.connectToCell(cell.ClientOptions())
	for name, product := range map[string]string{"h100": "NVIDIA-H100-80GB-HBM3", "a100": "NVIDIA-A100-SXM4-80GB"} {
		node := kubetest.NewNode(name, "8")
		node.Labels["nvidia.com/gpu.product"] = product
		node.Status.Capacity[gpuResource] = kubetest.NewResources(gpuResource, "32")[gpuResource]
		e.CreateObjects(node)
	}
	return e
}

func (e *environment) placeGPUPod(namespace, node, gpuCount string) *corev1.Pod {
	pod := kubetest.NewPod(namespace, "on-"+node, "10m")
	pod.Spec.TerminationGracePeriodSeconds = new(int64(0))
	gpus := kubetest.NewResources(gpuResource, gpuCount)
	pod.Spec.Containers[0].Resources = corev1.ResourceRequirements{Requests: gpus, Limits: gpus}
	e.placePodOnNode(pod, node)
	return pod
}

// waitForLimit waits for the state of the only limit, and for the amount of its largest tenant.
func (e *environment) waitForLimit(expectedState api.LimitState, expectedAmount int64) {
	e.t.Helper()
	harness.WaitUntil(e.t, func(c *assert.CollectT) {
		statuses, err := e.cellClient.ListLimits(e.t.Context())
		require.NoError(c, err)
		require.Len(c, statuses, 1)
		require.Equal(c, expectedState, statuses[0].State, "%+v", statuses)
		require.NotEmpty(c, statuses[0].Tenants)
		require.Equal(c, expectedAmount, statuses[0].Tenants[0].Used)
	})
}

func (e *environment) killControlLeader() (killed *localcell.Node) {
	harness.WaitUntil(e.t, func(c *assert.CollectT) {
		status, err := e.cellClient.Status(e.t.Context())
		require.NoError(c, err)
		index := slices.IndexFunc(e.cell.Nodes, func(node *localcell.Node) bool { return node.Name == status.ControlLeader })
		require.NotEqual(c, -1, index)
		killed = e.cell.Nodes[index]
	})
	killed.Kill()
	return killed
}

func TestLimitAcrossTwoCellsWorksFromTheManual(t *testing.T) {
	t.Parallel()
	// A page that is due comes within this time.
	const quietTime = config.MinFleetLimitHold + 5*time.Second
	receiver := new(limitReceiver)
	server := httptest.NewServer(receiver)
	t.Cleanup(server.Close)
	keyPath := harness.WriteFile(t, "key", "whsec_dGVzdC1rZXktb2YtMjQtYnl0ZXMtLi4u")
	cells := []api.Cell{{Name: "europe", Clusters: []string{"eu-*"}}, {Name: "america", Default: true}}
	fleet, err := localcell.StartFleet(t.Context(), cells, localcell.Options{Binary: harness.Binary, Arguments: []string{"--secrets-dir", filepath.Dir(keyPath)}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, fleet.Close()) })
	eu, us := startGPUCluster(t, fleet.Cells[0]), startGPUCluster(t, fleet.Cells[1])
	euAgent := eu.startAgent("eu-1")
	us.startAgent("us-1")
	moved := eu.placeGPUPod("acme", "h100", "8")
	eu.placeGPUPod("acme", "a100", "8")
	us.placeGPUPod("globex", "h100", "3")
	eu.waitUntilCurrent("eu-1")
	us.waitUntilCurrent("us-1")

	settings := harness.ListManualExamples(t, "guides/fleet-limits.md", "At most 8 H100s a tenant")[0] +
		fmt.Sprintf("\nincidents: {resolve_after: 1s}\nreceivers: [{name: pager, webhook: {url: '%s', signing_secret: key}}]", server.URL)
	harness.RunCommand(t, 0, "config", "apply", "--fleet", harness.WriteFile(t, "plimsoll.yaml", settings), "--server="+eu.servers)
	us.waitForLimit(api.LimitWithin, 8)

	// The work moves while the cell cannot see it leave.
	euAgent.Kill()
	eu.DeleteObjects(moved)
	us.placeGPUPod("acme", "h100", "7")
	slice, claim := kubetest.NewSlice("h100", map[string]string{"gpu0": "80Gi"}), kubetest.NewClaim("acme", "gpu")
	slice.Spec.Driver = gpuDriver
	slice.Spec.SharedCounters, slice.Spec.Devices[0].ConsumesCounters = nil, nil
	us.CreateObjects(slice, claim)
	kubetest.AllocateClaim(claim, "h100", "gpu0").Status.Allocation.Devices.Results[0].Driver = gpuDriver
	_, err = us.Client.ResourceV1().ResourceClaims("acme").UpdateStatus(t.Context(), claim, metav1.UpdateOptions{})
	require.NoError(t, err)
	us.waitForLimit(api.LimitUnchecked, 8)
	time.Sleep(quietTime)
	euAgent.Start()
	eu.waitForLimit(api.LimitWithin, 8)
	require.Empty(t, receiver.listIncidents(api.NotificationIncidentOpened))

	excess := eu.placeGPUPod("acme", "h100", "2")
	eu.waitForLimit(api.LimitExceeded, 10)
	stdout, _ := harness.RunCommand(t, 1, "limits", "--server="+us.servers)
	const shares = `Shares: 8 in us-1 at version \d+, 2 in eu-1 at version \d+\.`
	require.Regexp(t, `h100: exceeded\n  tenant acme holds 10 of 8 under the limit h100\. `+shares, stdout)

	// One leader fails during the hold time, and the next after the page.
	killed := eu.killControlLeader()
	us.killControlLeader()
	harness.WaitUntil(t, func(c *assert.CollectT) { require.NotEmpty(c, receiver.listIncidents(api.NotificationIncidentOpened)) })
	require.NoError(t, killed.Start())
	require.NoError(t, killed.WaitUntilReady(t.Context()))
	eu.killControlLeader()
	time.Sleep(quietTime)
	require.Empty(t, receiver.listIncidents(api.NotificationIncidentResolved))

	eu.DeleteObjects(excess)
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Len(c, receiver.listIncidents(api.NotificationIncidentResolved), 1) })
	opened := receiver.listIncidents(api.NotificationIncidentOpened)
	require.Len(t, opened, 1)
	require.Equal(t, []string{"acme"}, opened[0].Tenants)
	require.Regexp(t, shares, opened[0].Description)
}
