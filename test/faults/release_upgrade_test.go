//go:build faults

package faults_test

import (
	"flag"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/harness"
)

var release020Flag = flag.String("release-0.2.0", "", "`path` of the binary of release 0.2.0, built with the tag faults")

// TestUpgrade replaces the nodes of a real, loaded cell of release 0.2.0 by this build, one at a time.
func TestUpgrade(t *testing.T) {
	if *release020Flag == "" {
		t.Skip("make test-upgrade sets -release-0.2.0")
	}
	runScenarios(t,
		scenario{name: "Reference", injectFaults: upgradeRelease020, configureRun: startRelease020(loseActions), onlyNodeCount: 3, shortNodeCount: 3},
		scenario{name: "GPUCloud", injectFaults: upgradeRelease020, configureRun: startRelease020(), preset: simulator.PresetGPUCloud, onlyNodeCount: 3, shortNodeCount: 3},
	)
}

func startRelease020(further ...func(*setup)) func(*setup) {
	return func(s *setup) {
		s.nextBinary, s.cellOptions.Binary = s.cellOptions.Binary, *release020Flag
		s.hasWebhook = true
		checkpointOften(s)
		for _, configure := range further {
			configure(s)
		}
	}
}

// upgradeRelease020 lets each release lead the other, and copy the other's state, before the last node is upgraded.
func upgradeRelease020(r *run) {
	replaceBinary := func(node *localcell.Node, binary string) {
		node.Command = []string{binary}
		r.injectFault(restartFault, "replaced binary of", node)
	}
	first, second, last := r.members[0], r.members[1], r.members[2]
	replaceBinary(first, r.nextBinary)
	r.injectFault(emptyDiskFault, "upgraded node", first)
	// Until the activation, a node can go back with the data that this build has written.
	replaceBinary(first, *release020Flag)
	replaceBinary(first, r.nextBinary)
	replaceBinary(second, r.nextBinary)
	r.injectFault(emptyDiskFault, "node of release 0.2.0", last)
	r.injectFault(killFault, "node of release 0.2.0", last)
	for _, node := range r.members {
		require.EqualValues(r, feature.Release020, r.getStatus(node).FeatureVersion, node.Name)
	}

	replaceBinary(last, r.nextBinary)
	for _, node := range r.members {
		r.waitUntil(node.Name+" has the newest feature version", func() bool { return r.getStatus(node).FeatureVersion == cluster.MaxFeatureVersion })
	}
	// The nodes replay logs that span the activation.
	r.restartCellAfterPowerCut()
	time.Sleep(faultDuration)
	r.injectFault(emptyDiskFault, "upgraded node", first)
	r.requireCommandsOfRelease020()
}

func (r *run) requireCommandsOfRelease020() {
	runCommand := func(arguments ...string) string {
		command := exec.CommandContext(r.newContext(progressTimeout), *release020Flag, slices.Concat(arguments, r.cell.ClientArguments())...)
		output, err := command.Output()
		require.NoError(r, err, "%v", arguments)
		return string(output)
	}
	alert := r.readAlerts(r.members[0])[0]
	require.Contains(r, runCommand("status"), alert.Cluster)
	require.Contains(r, runCommand("alerts"), alert.ID)
	require.Contains(r, runCommand("explain", alert.ID), string(alert.Rules[0]))
	require.NotEmpty(r, runCommand("incidents"))
	runCommand("config", "apply", harness.WriteFile(r.t, "config.yaml", runCommand("config", "get")))
}
