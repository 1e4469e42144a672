package ledger

import (
	"fmt"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

// These functions return the JSON fields that script.applyAction takes.

func joinBodies(bodies []string) string {
	if len(bodies) == 0 {
		return "[]"
	}
	return "[{" + strings.Join(bodies, "},{") + "}]"
}

func formatUncoveredSnapshot(rule api.Rule, objects ...string) string {
	return fmt.Sprintf(`"snapshot":{"coverage":[{"reason":"a kind is not readable","rules":[%q]}],"objects":%s}`, rule, joinBodies(objects))
}

// formatTenantNamespace returns a namespace with the name of its owner.
func formatTenantNamespace(tenant string) string {
	return fmt.Sprintf(`"put_namespace":{"name":%q,"tenant":%[1]q}`, tenant)
}

// formatClosedPod returns a pod on node1 that needs no policy.
func formatClosedPod(pod, namespace string, claims ...string) string {
	listed := strings.ReplaceAll(fmt.Sprintf("%q", claims), " ", ",")
	return fmt.Sprintf(`"bind":{"pod":%q,"namespace":%q,"node":"node1","ingress":"closed","claims":%s}`, pod, namespace, listed)
}

// formatPartitionedPool returns the pool gpu with one counter, of which the devices d0, d1 and so on consume costs.
func formatPartitionedPool(counter string, limit int64, costs ...int64) string {
	var devices []string
	for index, cost := range costs {
		devices = append(devices, fmt.Sprintf(`"name":"d%d","consumes":{%q:%d}`, index, counter, cost))
	}
	return fmt.Sprintf(`"put_pool":{"name":"gpu","counters":{%q:%d},"devices":%s}`, counter, limit, joinBodies(devices))
}

// formatClaim returns a claim of the namespace acme on devices of the pool gpu.
func formatClaim(claim string, devices ...string) string {
	var entries []string
	for _, device := range devices {
		entries = append(entries, fmt.Sprintf(`"pool":"gpu","device":%q`, device))
	}
	return fmt.Sprintf(`"allocate":{"claim":%q,"namespace":"acme","devices":%s}`, claim, joinBodies(entries))
}
