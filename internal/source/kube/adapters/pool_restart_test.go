package adapters_test

import (
	"testing"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func TestRestartWithReusedCounterSetNameKeepsChargeOfDroppedDevice(t *testing.T) {
	c := kubetest.NewCluster(t)
	first := newPoolSlice("first", "gpu", 1, map[string]string{"a": "60Gi", "b": "60Gi"})
	second := newPoolSlice("second", "gpu", 1, map[string]string{"c": "60Gi", "d": "60Gi"})
	c.RequirePut(first)
	c.RequirePut(second)
	c.RequirePut(newAllocation("c"))
	c.RequireDelete(first)
	c.RequireDelete(second)
	c.RequirePut(newPoolSlice("first-new", "gpu", 1, map[string]string{"a": "60Gi", "b": "60Gi"}))
	c.RequirePut(newPoolSlice("second-new", "gpu", 1, map[string]string{"d": "60Gi"}))
	c.RequirePut(newAllocation("a"))
	c.RequirePut(newAllocation("d"), api.RuleCounterOvercommit)
}
