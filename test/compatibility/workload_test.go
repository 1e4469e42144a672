package compatibility_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// tableCluster has enough verdicts, digests and alerts to fill blocks in both Pebble databases.
	tableCluster     = "tables"
	tableActionCount = 1100
	// No incident opens or resolves by the clock, however old a fixture is.
	fixtureConfig = `
oversubscription: [{cluster: tables, resource: cpu, ratio: 2}]
incidents: {resolve_after: 36500d, unchecked_after: 36500d}
`
)

// workload holds JSON lines by when they are sent: before the checkpoint, after it, and by a later release.
type workload struct{ checkpointed, logged, later string }

func buildWorkload(t *testing.T) (w workload) {
	w.addConformanceCases(t)
	w.addTableCluster()
	w.addGapCluster()
	return w
}

func formatAction(cluster string, version int, fields string) string {
	return fmt.Sprintf(`{"cluster":%q,"version":%d,%s}`+"\n", cluster, version, fields)
}

// addConformanceCases splits each case, so that later verdicts depend on every kind of stored ledger state, frozen
// charges included. It leaves out the cases with unchecked actions, most of which need a gap timeout.
func (w *workload) addConformanceCases(t *testing.T) {
	paths, err := filepath.Glob("../conformance/testdata/*.expected.jsonl")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	clusterField := regexp.MustCompile(`"cluster":\s*"`)
	for index, path := range paths {
		verdicts, err := os.ReadFile(path)
		require.NoError(t, err)
		if strings.Contains(string(verdicts), `"unchecked"`) {
			continue
		}
		actions, err := os.ReadFile(strings.Replace(path, ".expected", "", 1))
		require.NoError(t, err)
		lines := slices.Collect(strings.Lines(clusterField.ReplaceAllString(string(actions), fmt.Sprintf("${0}case%d.", index))))
		checkpointedCount := len(lines) * 3 / 5
		w.checkpointed += strings.Join(lines[:checkpointedCount], "")
		w.logged += lines[checkpointedCount]
		w.later += strings.Join(lines[checkpointedCount+1:], "")
	}
}

func (w *workload) addTableCluster() {
	// The pod fits only because of fixtureConfig, and at every tenth version not at all.
	formatBinds := func(first, last int) (lines string) {
		for version := first; version <= last; version++ {
			cpu := 15
			if version%10 == 0 {
				cpu = 25
			}
			lines += formatAction(tableCluster, version, fmt.Sprintf(`"bind":{"pod":"p","namespace":"batch","node":"n","requests":{"cpu":%d}}`, cpu))
		}
		return lines
	}
	w.checkpointed += formatAction(tableCluster, 1, `"put_node":{"name":"n","capacity":{"cpu":10}}`) + formatBinds(2, tableActionCount)
	w.logged += formatBinds(tableActionCount+1, tableActionCount+20)
	w.later += formatBinds(tableActionCount+21, tableActionCount+40) + formatBinds(2, 2)
}

// addGapCluster stores a lost window with an unchecked action, waiting actions, and one of two snapshot parts.
func (w *workload) addGapCluster() {
	formatUnbind := func(version int) string { return formatAction("gaps", version, `"unbind":{"pod":"p"}`) }
	w.checkpointed += formatUnbind(1) + formatUnbind(3) + formatAction("gaps", 5, `"prev_version":1,"snapshot":{"parts":1}`) + formatUnbind(7) +
		formatAction("gaps", 9, `"snapshot":{"part":0,"parts":2,"objects":[{"put_node":{"name":"n"}}]}`)
	w.logged += formatUnbind(8) + formatAction("gaps", 10, `"bind":{"pod":"p","namespace":"batch","node":"n","requests":{"cpu":1}}`)
	w.later += formatUnbind(6) + formatAction("gaps", 9, `"snapshot":{"part":1,"parts":2}`)
}
