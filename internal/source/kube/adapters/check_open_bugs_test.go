package adapters_test

import (
	"testing"

	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// TestOpenBugWrongVerdicts runs scripts that state the wrong verdicts of known issues, so one fails once its bug is fixed.
func TestOpenBugWrongVerdicts(t *testing.T) {
	for _, s := range readScripts(t, "testdata/open-bug-verdicts.txt") {
		t.Run(s.name, func(t *testing.T) {
			s.runSteps(t, "a known issue has changed", func(*kubetest.Cluster, int) {})
			t.Skip("expected failure")
		})
	}
}
