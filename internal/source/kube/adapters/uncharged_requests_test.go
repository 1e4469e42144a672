package adapters_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

const schedulerResource = "nvidia.com/gpumem"

func newSchedulerPod(name, amount string) *corev1.Pod {
	pod := kubetest.BindPod(kubetest.NewPod("acme", name, "1"), "a")
	pod.Spec.Containers[0].Resources.Requests = kubetest.NewResources("cpu", "1", schedulerResource, amount)
	return pod
}

func TestOwnRuleReadsRequestOfGPUScheduler(t *testing.T) {
	c := kubetest.NewCluster(t)
	c.RequirePut(kubetest.NewNode("a", "8"))
	c.RequirePut(newSchedulerPod("earlier", "2000"))
	c.Ledger = reloadLedger(t, c.Ledger)
	c.Ledger.Configure(&config.Evaluation{OwnRules: []config.OwnRule{{Name: "own-large", Subject: "pod", Require: "pod.requests[?'nvidia.com/gpumem'].orValue(0) <= 1000"}}}, 0)
	require.Len(t, c.Ledger.Findings(), 1)
	c.RequirePut(newSchedulerPod("small", "1000"))
	c.RequirePut(newSchedulerPod("large", "1001"), "own-large")
	c.RequireSnapshot()
	require.Len(t, c.Ledger.Findings(), 2)
	c.RequireDelete(newSchedulerPod("earlier", "2000"))
	require.Len(t, c.Ledger.Findings(), 1)
}

func TestFleetLimitCountsRequestOfGPUScheduler(t *testing.T) {
	c := kubetest.NewCluster(t)
	measure := config.FleetMeasure{Resource: schedulerResource}
	c.Ledger.Configure(&config.Evaluation{FleetLimits: []config.FleetLimit{{Name: "memory", FleetMeasure: measure}}}, 0)
	c.RequirePut(kubetest.NewNamespace("acme", "acme"))
	c.RequirePut(kubetest.NewNode("a", "8"))
	c.RequirePut(newSchedulerPod("first", "1000"))
	c.RequirePut(newSchedulerPod("second", "500"))
	c.RequireSnapshot()
	require.Equal(t, map[string]int64{"acme": 1500}, c.Ledger.ListUsage()[measure.GetID()])
	c.RequireDelete(newSchedulerPod("first", "1000"))
	require.Equal(t, map[string]int64{"acme": 500}, c.Ledger.ListUsage()[measure.GetID()])
}
