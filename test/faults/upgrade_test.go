//go:build faults

package faults_test

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

// nextRelease turns this source into a later release: it has a new feature version, and words every alert differently.
var nextRelease = []substitution{
	{"internal/engine/cluster/cluster.go", "MaxFeatureVersion = ", "MaxFeatureVersion = 1 + "},
	{"internal/engine/cluster/result.go", "d.Alerts = appendOrTake(d.Alerts, output.Alerts)", `for _, alert := range output.Alerts {
		alert.Summary = nextReleasePrefix + strings.TrimPrefix(alert.Summary, nextReleasePrefix)
		d.Alerts = append(d.Alerts, alert)
	}`},
	{"internal/engine/cluster/result.go", "import (", `import "strings"
	import (`},
	{"internal/engine/cluster/result.go", "// Position is a point", "const nextReleasePrefix = `" + nextReleasePrefix + "`\n// Position is a point"},
}

const nextReleasePrefix = "Reworded: "

func buildNextRelease(s *setup) {
	var err error
	s.nextBinary, err = localcell.BuildBinary(s.t.Context(), s.t.TempDir(), "-tags=faults", "-overlay", writeOverlay(s.t, nextRelease))
	require.NoError(s.t, err)
	checkpointOften(s)
}

// upgradeEachNode replaces the binary of one node at a time. While the releases are mixed each of them leads, and an
// empty node copies the state of the other release.
func upgradeEachNode(r *run) {
	firstVersion := r.getStatus(r.members[0]).FeatureVersion
	for index, node := range r.members {
		for _, member := range r.members {
			require.Equal(r, firstVersion, r.getStatus(member).FeatureVersion, "feature version after %d upgrades", index)
		}
		node.Command = []string{r.nextBinary}
		r.injectFault(restartFault, "upgraded node", node)
		if index == 0 {
			r.injectFault(killFault, "upgraded node", node)
			r.injectFault(emptyDiskFault, "upgraded node", node)
		}
	}
	for _, node := range r.members {
		r.waitUntil(node.Name+" has the next feature version", func() bool { return r.getStatus(node).FeatureVersion == firstVersion+1 })
	}
	time.Sleep(faultDuration)
	alerts := r.readAlerts(r.members[0])
	require.NotContains(r, alerts[0].Summary, nextReleasePrefix)
	require.Contains(r, alerts[len(alerts)-1].Summary, nextReleasePrefix)
}
