package e2e_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/test/harness"
)

func TestValidateRefusesRetentionThatKeepsNextToNothing(t *testing.T) {
	path := harness.WriteFile(t, "config.yaml", "retention: {alert_bytes: 8}")
	_, stderr := harness.RunCommand(t, 2, "config", "validate", path)
	require.Contains(t, stderr, "retention.alert_bytes")
	harness.RunCommand(t, 0, "config", "validate", "--allow-deletion", path)
}
