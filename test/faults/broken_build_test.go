//go:build faults

package faults_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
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
		[]substitution{{"internal/wal/writer.go", "return int64(len(buffer)), w.file.SyncData()", "go w.file.SyncData(); return int64(len(buffer)), nil"}},
		cutCellPower, history.ErrVerdictCount,
	},
	"ArrivalOrder": {
		[]substitution{
			{"internal/sequence/advance.go", "if err := c.admitArrivals()", `arrivalIndexes := map[*action.Action]int{}
				for index, arrival := range c.arrivals { arrivalIndexes[arrival.action] = index + 1 }
				if err := c.admitArrivals()`},
			{"internal/sequence/advance.go", "output := c.output", `output := c.output
				slices.SortStableFunc(output.Ready, func(a, b *action.Action) int { return arrivalIndexes[a] - arrivalIndexes[b] })`},
		},
		injectIntoLeaders(killFault), history.ErrWrongVerdict,
	},
	// A new leader also waits until it has applied the entries of earlier terms, which hides a missing
	// compare-and-set. This build removes both.
	"NoResultCompareAndSet": {
		[]substitution{
			{"internal/control/state.go", "part.CutNumber != s.ResultNumber+1 || ", ""},
			{"internal/control/state.go", "s.ResultNumber++", "s.ResultNumber = part.CutNumber"},
			{"internal/pipeline/proposer.go", "if r.pipeline.GetAppliedIndex() < ", "if false && r.pipeline.GetAppliedIndex() < "},
		},
		injectIntoRoles(slices.Repeat([]role{roleControlLeader}, 8), []nodeFault{inboundPartitionFault}), history.ErrAlertFeed,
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
