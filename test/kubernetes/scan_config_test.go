//go:build kubernetes

package kubernetes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

func TestScanAppliesSettingsThatNameItsCluster(t *testing.T) {
	t.Parallel()
	e := startEnvironment(t, controlplane.Options{WithControllers: true})
	e.injectBug(droppedDevice, "node")
	const exception = "exceptions: [{rule: unknown-device, cluster: eu-*, reason: known, expires: 2100-01-01T00:00:00Z}]"
	arguments := []string{"scan", "--kubeconfig=" + e.Kubeconfig, "--config", harness.WriteFile(t, "config.yaml", exception)}
	_, message := harness.RunCommand(t, 2, arguments...)
	require.Contains(t, message, "--cluster")
	harness.RunCommand(t, 0, append(arguments, "--cluster=eu-1")...)
	harness.RunCommand(t, 1, append(arguments, "--cluster=us-1")...)
}
