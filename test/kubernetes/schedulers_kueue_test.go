//go:build kubernetes && schedulers

package kubernetes

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

// Two queues borrow from and lend to nested cohorts, over two flavors, with preemption.
const kueueQueues = `
{apiVersion: kueue.x-k8s.io/v1beta2, kind: ResourceFlavor, metadata: {name: reserved}}
---
{apiVersion: kueue.x-k8s.io/v1beta2, kind: ResourceFlavor, metadata: {name: spot}}
---
{apiVersion: kueue.x-k8s.io/v1beta2, kind: WorkloadPriorityClass, metadata: {name: high}, value: 100}
---
{apiVersion: kueue.x-k8s.io/v1beta2, kind: WorkloadPriorityClass, metadata: {name: low}, value: 0}
---
apiVersion: kueue.x-k8s.io/v1beta2
kind: Cohort
metadata: {name: cloud}
spec:
  resourceGroups:
  - coveredResources: [cpu, nvidia.com/gpu]
    flavors: [{name: spot, resources: [{name: cpu, nominalQuota: 10}, {name: nvidia.com/gpu, nominalQuota: 24}]}]
---
{apiVersion: kueue.x-k8s.io/v1beta2, kind: Cohort, metadata: {name: customers}, spec: {parentName: cloud}}`

const kueueTenantQueue = `
apiVersion: kueue.x-k8s.io/v1beta2
kind: ClusterQueue
metadata: {name: %[1]s}
spec:
  cohortName: customers
  namespaceSelector: {}
  preemption: {reclaimWithinCohort: Any, withinClusterQueue: LowerPriority}
  resourceGroups:
  - coveredResources: [cpu, nvidia.com/gpu]
    flavors:
    - {name: reserved, resources: [{name: cpu, nominalQuota: 7500m}, {name: nvidia.com/gpu, nominalQuota: 20, %[2]s}]}
    - {name: spot, resources: [{name: cpu, nominalQuota: 0}, {name: nvidia.com/gpu, nominalQuota: 0, borrowingLimit: 16}]}
---
{apiVersion: kueue.x-k8s.io/v1beta2, kind: LocalQueue, metadata: {namespace: %[1]s, name: jobs}, spec: {clusterQueue: %[1]s}}`

func (e *schedulerEnvironment) startKueue() *controlplane.Program {
	directory := e.t.TempDir()
	for name, source := range map[string]string{"tls.crt": e.Etcd.Certificates.Certificate, "tls.key": e.Etcd.Certificates.Key} {
		require.NoError(e.t, os.Symlink(source, filepath.Join(directory, name)))
	}
	host, port, err := net.SplitHostPort(controlplane.ReserveAddress(e.t))
	require.NoError(e.t, err)
	configuration := harness.WriteFile(e.t, "kueue.yaml", fmt.Sprintf(`
apiVersion: config.kueue.x-k8s.io/v1beta2
kind: Configuration
health: {healthProbeBindAddress: "0"}
metrics: {bindAddress: "0"}
webhook: {host: %s, port: %s, certDir: %s}
leaderElection: {leaderElect: false}
internalCertManagement: {enable: false}
clientConnection: {qps: 500, burst: 500}
integrations: {frameworks: [batch/job]}
featureGates: {VisibilityOnDemand: false, MultiKueue: false}`, host, port, directory))
	return e.startScheduler([]string{"KUEUE_CERTIFICATE_DIRECTORY=" + directory}, "kueue", "--config="+configuration)
}

func TestRealSchedulerKueue(t *testing.T) {
	t.Parallel()
	e := startSchedulerEnvironment(t, "kueue")
	for index := range 12 {
		e.createNode(fmt.Sprint("gpu-", index), "", `nvidia.com/gpu: "8"`)
	}
	e.createManifest("%s", kueueQueues)
	e.createManifest(kueueTenantQueue, "acme", "borrowingLimit: 6")
	e.createManifest(kueueTenantQueue, "globex", "lendingLimit: 8")
	kueue := e.startKueue()
	e.runWorkloads(func(tenant, name string) {
		e.createManifest(`
apiVersion: batch/v1
kind: Job
metadata: {namespace: %[1]s, name: %[2]s, labels: {kueue.x-k8s.io/queue-name: jobs, kueue.x-k8s.io/priority-class: %[3]s}}
spec:
  suspend: true
  parallelism: %[4]d
  completions: %[4]d
  template:
    metadata: {labels: {%[5]s: %[2]s}, annotations: {%[6]s}}
    spec:
      restartPolicy: Never
      containers: [{name: main, image: example.invalid/app, resources: {limits: {cpu: %[7]dm, nvidia.com/gpu: "1"}}}]`,
			tenant, name, []string{"low", "low", "high"}[e.random.IntN(3)], 1+e.random.IntN(3), workloadLabel, e.drawLifetime(), 100+e.random.IntN(500))
	})
	kueue.Kill()

	// 27 GPUs are more than the queue's own 20 and the 6 that it may borrow.
	e.requireAlert(api.RuleQueueExceeded, func() {
		e.createManifest(`
apiVersion: kueue.x-k8s.io/v1beta2
kind: Workload
metadata: {namespace: acme, name: injected}
spec:
  queueName: jobs
  podSets: [{name: main, count: 27, template: {spec: {containers: [{name: main, image: example.invalid/app}]}}}]`)
		e.patchStatus(schema.GroupVersionResource{Group: "kueue.x-k8s.io", Version: "v1beta2", Resource: "workloads"}, "acme", "injected", `{
"conditions": [{"type": "QuotaReserved", "status": "True", "reason": "QuotaReserved", "message": "", "lastTransitionTime": "2027-01-01T00:00:00Z"}],
"admission": {"clusterQueue": "acme", "podSetAssignments": [
  {"name": "main", "count": 27, "flavors": {"nvidia.com/gpu": "reserved"}, "resourceUsage": {"nvidia.com/gpu": "27"}}]}}`)
	})
}
