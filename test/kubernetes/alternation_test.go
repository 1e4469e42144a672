//go:build kubernetes

package kubernetes

import (
	"flag"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

var (
	baselineBinaryFlag = flag.String("baseline-binary", "", "`path` of another release, whose default and etcd sources the benchmarks also measure")
	baselineServerFlag = flag.String("baseline-server", "", "comma-separated `URLs` of a cell of that release, with the credentials of -server (default the same cell)")
)

// measuredSource is one source of one release, with its cell.
type measuredSource struct {
	*environment
	name, binary, source string
}

// alternateSources calls measure three times for each of sourceNames and each release, with a new cluster name.
func (e *environment) alternateSources(sourceNames []string, measure func(s measuredSource, cluster string)) {
	const roundCount = 3
	baseline := e
	if *baselineServerFlag != "" {
		baseline = e.withRemoteCell(*baselineServerFlag)
	}
	var sources []measuredSource
	for _, source := range sourceNames {
		sources = append(sources, measuredSource{e, source, harness.Binary, source})
		if *baselineBinaryFlag != "" && source != revisionsCluster {
			sources = append(sources, measuredSource{baseline, "baseline-" + source, *baselineBinaryFlag, source})
		}
	}
	for round := range roundCount {
		for position := range sources {
			// The order rotates, so that a drift of the machine favors no source.
			source := sources[(round+position)%len(sources)]
			measure(source, fmt.Sprint(source.name, "-", round))
		}
	}
}

func (s measuredSource) startSourceAgent(cluster string, arguments ...string) *controlplane.Program {
	destination := []string{"--cluster=" + cluster, "--server=" + s.servers}
	return controlplane.StartProgram(s.t, slices.Concat([]string{s.binary}, s.buildAgentCommand(s.source)[1:], s.credentialArguments, destination, arguments)...)
}
