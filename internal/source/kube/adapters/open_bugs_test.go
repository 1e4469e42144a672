package adapters_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// TestOpenBugs runs scripts whose last step is expected to fail. Move one that passes to testdata/scripts.
func TestOpenBugs(t *testing.T) {
	for _, s := range readScripts(t, "testdata/open-bugs.txt") {
		t.Run(s.name, func(t *testing.T) {
			c := kubetest.NewCluster(t)
			for index, step := range s.steps {
				rules := slices.Sorted(slices.Values(step.applyChange(t, c).Rules))
				if index == len(s.steps)-1 {
					require.NotEqual(t, step.expectedRules, rules, "%s passes, so the bug is fixed", step.location)
					t.Skipf("expected failure at %s: expected %v, got %v", step.location, step.expectedRules, rules)
				}
				require.Equal(t, step.expectedRules, rules, step.location)
			}
		})
	}
}

// TestOpenBugOwnRuleMissesRequestOfGPUScheduler is an expected failure.
func TestOpenBugOwnRuleMissesRequestOfGPUScheduler(t *testing.T) {
	listBrokenRules := func(resource corev1.ResourceName) []api.Rule {
		c := kubetest.NewCluster(t)
		c.Ledger.Configure(&config.Evaluation{OwnRules: []config.OwnRule{{Name: "own-forbidden", Subject: "pod", Require: fmt.Sprintf("!(%q in pod.requests)", resource)}}}, 0)
		c.RequirePut(kubetest.NewNode("a", "8"))
		pod := kubetest.BindPod(kubetest.NewPod("default", "train", "1"), "a")
		maps.Copy(pod.Spec.Containers[0].Resources.Requests, kubetest.NewResources("nvidia.com/gpumem", "1000"))
		return c.ApplyEvent(c.Store.CommitChange(watch.Modified, pod)).Rules
	}
	require.Equal(t, []api.Rule{"own-forbidden"}, listBrokenRules(corev1.ResourceCPU))
	require.Empty(t, listBrokenRules("nvidia.com/gpumem"), "the bug is fixed")
	t.Skip("expected failure: the bind omits the request")
}
