//go:build faults

package faults_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/faults/history"
	"github.com/to-harbor/plimsoll/test/overlay"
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
		[]substitution{{"internal/raftlog/wal/writer.go", "w.file.SyncData()", "func() error { go w.file.SyncData(); return nil }()"}},
		cutCellPower, history.ErrVerdictCount,
	},
	"ArrivalOrder": {
		[]substitution{
			{"internal/engine/chain/advance.go", "if err := c.admitArrivals()", `arrivalIndexes := map[*action.Action]int{}
				for index, arrival := range c.arrivals { arrivalIndexes[arrival.action] = index + 1 }
				if err := c.admitArrivals()`},
			{"internal/engine/chain/advance.go", "c.state.Waiting.dropPopped()", `c.state.Waiting.dropPopped()
				slices.SortStableFunc(c.ready, func(a, b *action.Action) int { return arrivalIndexes[a] - arrivalIndexes[b] })`},
			{"internal/engine/cluster/evaluate.go", "evaluated.SnapshotApplied = isSnapshot", `evaluated.SnapshotApplied = isSnapshot
				slices.Sort(evaluated.Evaluated)
				slices.SortFunc(evaluated.Alerts, func(a, b alerts.Alert) int { return int(a.Version - b.Version) })`},
			{"internal/engine/cluster/evaluate.go", "import (", `import (alerts "github.com/to-harbor/plimsoll/api"`},
		},
		injectIntoLeaderAndSuccessor(killFault), history.ErrWrongVerdict,
	},
	// The compare-and-set matters only if a result is in the log twice, so this build also repeats each proposal.
	"NoResultCompareAndSet": {
		[]substitution{
			{"internal/cell/control/state.go", "if s.Positions[result.Name] == result.From {", "if published := s.Positions[result.Name]; published == result.From || published == result.To {"},
			{"internal/cell/pipeline/proposer.go", "proposeEncoded(proposed *proposal, data []byte) {", `proposeEncoded(proposed *proposal, data []byte) {
			q.pipeline.options.Log.Propose(replica.ControlGroup, data, func(uint64, error) {})`},
		},
		injectIntoLeaderAndSuccessor(killFault), history.ErrAlertFeed,
	},
	"NoRecovery": {
		[]substitution{{"internal/raftlog/recovery/round.go", "len(missing) > r.getMissingLimit(group)", "false"}},
		loseDiskWithLaggingPeers, history.ErrVerdictCount,
	},
	"StaleStatus": {
		[]substitution{{"internal/cell/status/report.go", "now := readClock()", "now := t.groups[0].ConfirmedAt"}},
		loseQuorum, history.ErrFalseStatus,
	},
	"UnconfirmedLists": {
		[]substitution{{"internal/cell/server/reads.go", "if allowStale {", "if true {"}},
		failNodesUnderOperator, history.ErrStaleRead,
	},
	"LateConfiguration": {
		[]substitution{
			{"internal/cell/control/state.go", "if request.ExpectedRevision != s.Revision {", "if false {"},
			{"internal/cell/server/config.go", "p := readParameters(r)", "r = r.WithContext(context.WithoutCancel(r.Context())); p := readParameters(r)"},
			{"internal/cell/server/config.go", "import (", `import ("context"`},
		},
		failNodesUnderOperator, history.ErrConfig,
	},
	"ResolutionWithoutEvidence": {
		[]substitution{{"internal/alerting/incident/review.go", "open.members.slots[index].isActive && isChecked(", "false && isChecked("}},
		failNodesUnderOperator, history.ErrPage,
	},
}

// TestBrokenBuildsMatchSource also runs under -short, so that a change of the product cannot outdate a defect unnoticed.
func TestBrokenBuildsMatchSource(t *testing.T) {
	for name, build := range brokenBuilds {
		t.Run(name, func(t *testing.T) { require.FileExists(t, writeOverlay(t, build.substitutions)) })
	}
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
			err = runScenario(t, binary, scenario{injectFaults: build.injectFaults, configureRun: func(s *setup) {
				reduceLoad(s)
				if slices.Contains([]error{history.ErrStaleRead, history.ErrConfig, history.ErrPage}, build.expectedError) {
					addOperator(s)
				}
			}}, 3)
			require.ErrorIs(t, err, build.expectedError)
			t.Logf("detected:\n%v", err)
		})
	}
}

// reduceLoad makes a defect harder to detect, and lets the broken builds run side by side.
func reduceLoad(s *setup) { s.rate, s.fleet.Scale = s.rate/5, s.fleet.Scale/5 }

func writeOverlay(t *testing.T, substitutions []substitution) string {
	var applied []overlay.Substitution
	for _, s := range substitutions {
		applied = append(applied, overlay.Substitution{Path: filepath.Join("../..", s.path), Original: s.original, Replacement: s.replacement})
	}
	return overlay.Write(t, applied...)
}
