package adapters_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
