package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func TestAgentOfAnotherClusterIsRefusedWhetherOrNotTheLeaseIsHeld(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		first := f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
		other := kubetest.NewStore()
		other.SetScope(commit.Scope{Identity: "other"})
		for range 2 {
			f.source.Store = other
			require.ErrorContains(t, f.startAgent().stop(), `the name "eu-1" belongs to the cluster with the identity store`)
			require.NoError(t, first.stop())
		}
		f.source.Store = f.store
		f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
	})
}
