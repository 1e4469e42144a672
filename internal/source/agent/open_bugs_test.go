package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// TestOpenBugEveryAgentDiesDuringLongOutage is an expected failure. The commit was only in the memory of that agent.
func TestOpenBugEveryAgentDiesDuringLongOutage(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		killed := f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
		killed.isDisconnected.Store(true)
		revision := f.store.CommitChange(watch.Modified, kubetest.NewNode("node", "8")).Revision
		time.Sleep(10 * time.Minute)
		f.store.CompactHistory()
		f.startAgent()
		time.Sleep(convergenceTime)
		f.commitObjects(kubetest.NewNode("later", "8"))
		require.False(t, slices.Contains(f.requireCurrent(testCluster, 2, 0).evaluated, revision), "the bug is fixed")
	})
	t.Skip("expected failure: the commit is in a lost window")
}
