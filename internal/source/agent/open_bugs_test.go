package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// TestOpenBugs has expected failures. Each function interrupts the agent, and returns a revision that must get a verdict.
func TestOpenBugs(t *testing.T) {
	for name, interruptAgent := range map[string]func(*fixture, *testAgent) int64{
		"agent dies during a long outage of the cell": func(f *fixture, a *testAgent) int64 {
			a.isDisconnected.Store(true)
			revision := f.store.CommitChange(watch.Modified, kubetest.NewNode("node", "8")).Revision
			time.Sleep(10 * time.Minute)
			f.store.CompactHistory()
			return revision
		},
		"permissions change after the agent is killed": func(f *fixture, a *testAgent) int64 {
			a.isDisconnected.Store(true)
			f.store.SetScope(commit.Scope{Identity: "store", Unreadable: map[string]string{commit.NetworkPolicies.String(): "no policies"}})
			return f.store.CommitChange(watch.Modified, kubetest.NewNode("node", "8")).Revision
		},
	} {
		t.Run(name, func(t *testing.T) {
			var isEvaluated bool
			runFixture(t, func(_ *testing.T, f *fixture) {
				first := f.startAgent()
				f.requireCurrent(testCluster, 1, 0)
				revision := interruptAgent(f, first)
				f.startAgent()
				time.Sleep(convergenceTime)
				f.commitObjects(kubetest.NewNode("later", "8"))
				isEvaluated = slices.Contains(f.requireCurrent(testCluster, 2, 0).evaluated, revision)
			})
			require.False(t, isEvaluated, "the bug is fixed")
			t.Skip("expected failure: the commit is in a lost window")
		})
	}
}

// TestOpenBugTakeoverDelaysAlert is an expected failure. An alert is due within 3 s of its commit.
func TestOpenBugTakeoverDelaysAlert(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.commitObjects(kubetest.NewNode("node", "8"))
		killed := f.startAgent()
		f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
		killed.isDisconnected.Store(true)
		f.commitObjects(kubetest.BindPod(kubetest.NewPod("prod", "web", "9"), "node"))
		time.Sleep(3 * time.Second)
		require.Empty(t, f.getRecord(testCluster).alerts, "the bug is fixed")
		require.Len(t, f.requireCurrent(testCluster, 1, 0).alerts, 1)
	})
	t.Skip("expected failure: the standby is still waiting for the lease")
}
