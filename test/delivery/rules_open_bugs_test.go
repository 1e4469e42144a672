//go:build alertmanager

package delivery_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenBugPrometheusRulesFireForAHealthyCell(t *testing.T) {
	output, err := exec.Command("promtool", "test", "rules", "testdata/rules_open_bugs_test.yaml").CombinedOutput()
	require.NoError(t, err, "if a rule is fixed, remove its known issue: %s", output)
	t.Skip("expected failure")
}
