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

var (
	release020Flag = flag.String("release-0.2.0", "", "`path` of the binary of release 0.2.0, built with the tag faults")
	release030Flag = flag.String("release-0.3.0", "", "`path` of the binary of release 0.3.0, built with the tag faults")
)

// release is an earlier one from which a cell is upgraded.
type release struct {
	name, binary   string
	featureVersion feature.Version
}

// TestUpgrade replaces the nodes of a real, loaded cell of an earlier release by this build, one at a time.
func TestUpgrade(t *testing.T) {
	if *release020Flag == "" || *release030Flag == "" {
		t.Skip("make test-upgrade sets -release-0.2.0 and -release-0.3.0")
	}
	var scenarios []scenario
	for _, former := range []release{{"0.2.0", *release020Flag, feature.Release020}, {"0.3.0", *release030Flag, feature.Release030}} {
		scenarios = append(scenarios,
			scenario{name: "Reference-" + former.name, injectFaults: former.upgradeCell, configureRun: former.startCell(loseActions), onlyNodeCount: 3, shortNodeCount: 3},
			scenario{name: "GPUCloud-" + former.name, injectFaults: former.upgradeCell, configureRun: former.startCell(), preset: simulator.PresetGPUCloud, onlyNodeCount: 3, shortNodeCount: 3},
		)
	}
	runScenarios(t, scenarios...)
}

func (former release) startCell(further ...func(*setup)) func(*setup) {
	return func(s *setup) {
		s.nextBinary, s.cellOptions.Binary = s.cellOptions.Binary, former.binary
		s.hasWebhook = true
		checkpointOften(s)
		for _, configure := range further {
			configure(s)
		}
	}
}

// upgradeCell lets each release lead the other, and copy the other's state, before the last node is upgraded.
func (former release) upgradeCell(r *run) {
	replaceBinary := func(node *localcell.Node, binary string) {
		node.Command = []string{binary}
		r.injectFault(restartFault, "replaced binary of", node)
	}
	first, second, last := r.members[0], r.members[1], r.members[2]
	replaceBinary(first, r.nextBinary)
	r.injectFault(emptyDiskFault, "upgraded node", first)
	// Until the activation, a node can go back with the data that this build has written.
	replaceBinary(first, former.binary)
	replaceBinary(first, r.nextBinary)
	replaceBinary(second, r.nextBinary)
	r.injectFault(emptyDiskFault, "node of release "+former.name, last)
	r.injectFault(killFault, "node of release "+former.name, last)
	for _, node := range r.members {
		require.EqualValues(r, former.featureVersion, r.getStatus(node).FeatureVersion, node.Name)
	}

	replaceBinary(last, r.nextBinary)
	for _, node := range r.members {
		r.waitUntil(node.Name+" has the newest feature version", func() bool { return r.getStatus(node).FeatureVersion == cluster.MaxFeatureVersion })
	}
	// The nodes replay logs that span the activation.
	r.restartCellAfterPowerCut()
	time.Sleep(faultDuration)
	r.injectFault(emptyDiskFault, "upgraded node", first)
	former.requireCommands(r)
}

func (former release) requireCommands(r *run) {
	runCommand := func(arguments ...string) string {
		command := exec.CommandContext(r.newContext(progressTimeout), former.binary, slices.Concat(arguments, r.cell.ClientArguments())...)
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
