//go:build faults

package faults_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/localcell"
	"github.com/to-harbor/plimsoll/test/faults/history"
	"github.com/to-harbor/plimsoll/test/harness"
)

// brokenBuild is a deliberate defect, with a scenario that must report it as expectedError.
type brokenBuild struct {
	substitutions []substitution
	injectFaults  func(*run)
	expectedError error
}

// substitution replaces the only occurrence of original in the file at path, which is relative to the module root.
type substitution struct{ path, original, replacement string }

var brokenBuilds = map[string]brokenBuild{
	"AcknowledgeBeforeSync": {
		[]substitution{{"internal/wal/writer.go", "w.file.SyncData()", "func() error { go w.file.SyncData(); return nil }()"}},
		cutCellPower, history.ErrVerdictCount,
	},
	"ArrivalOrder": {
		[]substitution{
			{"internal/sequence/advance.go", "if err := c.admitArrivals()", `arrivalIndexes := map[*action.Action]int{}
				for index, arrival := range c.arrivals { arrivalIndexes[arrival.action] = index + 1 }
				if err := c.admitArrivals()`},
			{"internal/sequence/advance.go", "output := c.output", `output := c.output
				slices.SortStableFunc(output.Ready, func(a, b *action.Action) int { return arrivalIndexes[a] - arrivalIndexes[b] })`},
			{"internal/evaluator/cluster.go", "appendVersions(c.result.Evaluated, actions)", `slices.Sorted(slices.Values(appendVersions(c.result.Evaluated, actions)))
				slices.SortFunc(c.result.Alerts, func(a, b alerts.Alert) int { return int(a.Version - b.Version) })`},
			{"internal/evaluator/cluster.go", "import (", `import (alerts "github.com/to-harbor/plimsoll/api"`},
		},
		injectIntoLeaders(killFault), history.ErrWrongVerdict,
	},
	// The compare-and-set matters only if a result is in the log twice, which a correct leader avoids. So this
	// build also repeats each proposal, and keeps the repeat from the digest comparison, which would stop the node.
	"NoResultCompareAndSet": {
		[]substitution{
			{"internal/control/state.go", "case part.CutNumber != s.ResultNumber+1", `case part.CutNumber <= s.ResultNumber:
				return Result{CutNumber: part.CutNumber, Data: part.Data}, len(part.Data) == part.TotalBytes
				case part.CutNumber != s.ResultNumber+1`},
			{"internal/pipeline/proposer.go", "r.proposedIndex = index", `r.proposedIndex = index
				r.pipeline.options.Log.ProposeAsLeader(replica.ControlGroup, control.EncodeEntry(entry))`},
			{"internal/pipeline/pipeline.go", "p.resultIndexes = p.getOpenCut", "if result.Digest == 0 { continue }; p.resultIndexes = p.getOpenCut"},
		},
		injectIntoLeaders(killFault), history.ErrAlertFeed,
	},
	"NoRecovery": {
		[]substitution{{"internal/recovery/round.go", "len(missing) > r.getMissingLimit(group)", "false"}},
		loseDiskWithLaggingPeers, history.ErrVerdictCount,
	},
	"StaleStatus": {
		[]substitution{{"internal/status/tracker.go", "now := readClock()", "now := t.groups[0].ConfirmedAt"}},
		loseQuorum, history.ErrFalseStatus,
	},
}

// TestBrokenBuildsAreDetected shows that the suite can fail. The defects exist only in the compiler's overlay.
func TestBrokenBuildsAreDetected(t *testing.T) {
	if testing.Short() {
		t.Skip("each broken build takes minutes")
	}
	for name, build := range brokenBuilds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			binary, err := localcell.BuildBinary(t.Context(), t.TempDir(), "-tags=faults", "-overlay", writeOverlay(t, build.substitutions))
			require.NoError(t, err)
			err = runScenario(t, binary, scenario{injectFaults: build.injectFaults, configureRun: reduceLoad}, 3)
			require.ErrorIs(t, err, build.expectedError)
			t.Logf("detected:\n%v", err)
		})
	}
}

// reduceLoad makes a defect harder to detect, and lets the broken builds run side by side.
func reduceLoad(s *setup) { s.rate, s.fleet.Scale = s.rate/5, s.fleet.Scale/5 }

func writeOverlay(t *testing.T, substitutions []substitution) string {
	replacementPaths := map[string]string{}
	for _, s := range substitutions {
		path, err := filepath.Abs(filepath.Join("../..", s.path))
		require.NoError(t, err)
		if replacementPaths[path] == "" {
			replacementPaths[path] = path
		}
		content, err := os.ReadFile(replacementPaths[path])
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(content), s.original), "occurrences of %q in %s", s.original, s.path)
		replacementPaths[path] = harness.WriteFile(t, filepath.Base(path), strings.Replace(string(content), s.original, s.replacement, 1))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacementPaths})
	require.NoError(t, err)
	return harness.WriteFile(t, "overlay.json", string(overlay))
}
