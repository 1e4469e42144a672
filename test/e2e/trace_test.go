package e2e_test

import (
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/recording"
	"github.com/to-harbor/plimsoll/test/traces"
)

// runShuffledTrace sends the trace twice in different orders, and checks every node before and after all are
// killed, and after a third delivery.
func runShuffledTrace(t *testing.T, tracePath, expectedVerdicts string) {
	cell, _ := harness.StartCell(t, localcell.Options{})
	actions, err := recording.ReadAll(t.Context(), tracePath)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	sendShuffled := func() {
		random.Shuffle(len(actions), func(i, j int) { actions[i], actions[j] = actions[j], actions[i] })
		path := filepath.Join(t.TempDir(), "shuffled.jsonl.zst")
		writer, err := actionfile.Create(path)
		require.NoError(t, err)
		require.NoError(t, writer.Write(actions...))
		require.NoError(t, writer.Close())
		runOnCell(t, cell, 0, "send", path)
	}
	sendShuffled()
	sendShuffled()
	feed := requireVerdictsAndAlerts(t, cell, expectedVerdicts)

	cell.Kill()
	require.NoError(t, cell.Start(t.Context()))
	require.Equal(t, feed, requireVerdictsAndAlerts(t, cell, expectedVerdicts))
	sendShuffled()
	require.Equal(t, feed, requireVerdictsAndAlerts(t, cell, expectedVerdicts))
}

func TestRealTrace(t *testing.T) {
	tracePath := traces.GetPath("kube-scheduler.actions.jsonl.gz")
	// The expected file omits the safe verdicts, so check supplies those.
	allVerdicts, _ := harness.RunCommand(t, 1, "check", "--all", "--output", "json", tracePath)
	violations := regexp.MustCompile(`.*"safe".*\n`).ReplaceAllString(allVerdicts, "")
	require.Equal(t, readFile(t, traces.GetPath("kube-scheduler.expected.jsonl")), violations)
	runShuffledTrace(t, tracePath, allVerdicts)
}

func TestSimulatedTrace(t *testing.T) {
	tracePath, expectedPath := filepath.Join(t.TempDir(), "trace.jsonl"), filepath.Join(t.TempDir(), "expected.jsonl")
	harness.RunCommand(t, 0, "simulate", "--seed", "3", "--duration", "5s", "--bugs", "all=0.001", "--output", tracePath, "--expected", expectedPath)
	runShuffledTrace(t, tracePath, readFile(t, expectedPath))
}
