package adapters_test

import (
	"testing"

	resourcev1 "k8s.io/api/resource/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// newDedicatedCluster publishes pool with only its first slice dedicated to globex. The namespace prod belongs to acme.
func newDedicatedCluster(t *testing.T, pool ...*resourcev1.ResourceSlice) *kubetest.Cluster {
	c := kubetest.NewCluster(t)
	c.RequirePut(kubetest.NewNamespace("prod", "acme"))
	pool[0].Labels = map[string]string{adapters.TenantLabel: "globex"}
	for _, slice := range pool {
		c.RequirePut(slice)
	}
	return c
}

func TestMissingSliceKeepsPoolDedicated(t *testing.T) {
	labelled, unlabelled := kubetest.NewSlicePair("node", 1)
	c := newDedicatedCluster(t, labelled, unlabelled)
	c.RequireDelete(labelled)
	c.RequirePut(newAllocation("gpu-1-a"), api.RuleDedicatedResource)
	c.RequirePut(labelled)
}

func TestMissingSliceKeepsOversizedPoolDedicated(t *testing.T) {
	pool := kubetest.NewOversizedPool("node")
	for _, slice := range pool[:2] {
		extra := slice.DeepCopy()
		renameSliceAndDevices(extra)
		pool = append(pool, extra)
	}
	c := newDedicatedCluster(t, setGeneration(pool, 1)...)
	c.RequireDelete(pool[0])
	c.RequirePut(newAllocation("gpu-1-0"), api.RuleDedicatedResource)
}

func TestPartlyLabelledPoolStaysDedicatedDuringRepublish(t *testing.T) {
	labelled, unlabelled := kubetest.NewSlicePair("node", 1)
	c := newDedicatedCluster(t, labelled, unlabelled)
	labelled.Spec.Pool.Generation, unlabelled.Spec.Pool.Generation = 2, 2
	c.RequirePut(unlabelled)
	c.RequirePut(newAllocation("gpu-1-a"), api.RuleDedicatedResource)
	c.RequireSnapshot()
	c.RequirePut(labelled)
}

func TestLabelOfReplacedGenerationDoesNotDedicatePool(t *testing.T) {
	c := newDedicatedCluster(t, kubetest.NewSlice("node", map[string]string{"obsolete": "1Gi"}))
	first, second := kubetest.NewSlicePair("node", 2)
	c.RequirePut(first)
	c.RequirePut(second)
	first.Spec.Pool.Generation = 3
	c.RequirePut(first)
	c.RequirePut(newAllocation("gpu-1-a"))
}

// setGeneration makes pool one whole generation, and returns it.
func setGeneration(pool []*resourcev1.ResourceSlice, generation int64) []*resourcev1.ResourceSlice {
	for _, slice := range pool {
		slice.Spec.Pool.Generation, slice.Spec.Pool.ResourceSliceCount = generation, int64(len(pool))
	}
	return pool
}

func renameSliceAndDevices(slice *resourcev1.ResourceSlice) {
	slice.Name += "-new"
	for index := range slice.Spec.Devices {
		slice.Spec.Devices[index].Name += "-new"
	}
}
