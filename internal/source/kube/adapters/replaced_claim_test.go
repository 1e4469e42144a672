package adapters_test

import (
	"testing"

	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// A snapshot resolves the pod's claim by its name, so this script is not one of TestScripts.
func TestRunningPodIsNotLinkedToAReplacementClaim(t *testing.T) {
	readScripts(t, "testdata/replaced-claim.txt")[0].runSteps(t, "uninterrupted", func(*kubetest.Cluster, int) {})
}
