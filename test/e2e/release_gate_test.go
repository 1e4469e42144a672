package e2e_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/traces"
)

// TestReleaseGateOnRealTrace follows docs/guides/release-gate.md.
func TestReleaseGateOnRealTrace(t *testing.T) {
	t.Parallel()
	const alertID = "kube-1:59315"
	tracePath, minimalPath := traces.GetPath("kube-scheduler.actions.jsonl.gz"), filepath.Join(t.TempDir(), "bug.jsonl")
	_, summary := harness.RunCommand(t, 0, "minimize", tracePath, "--alert", alertID, "--output", minimalPath)
	require.Contains(t, summary, "Reduced 11,182 actions with 11,182 changes to 5 actions with 5 changes.")
	_, message := harness.RunCommand(t, 2, "minimize", minimalPath, "--alert", alertID, "--output", minimalPath)
	require.Contains(t, message, "would replace the recording")

	original, _ := harness.RunCommand(t, 1, "check", tracePath)
	minimal, _ := harness.RunCommand(t, 1, "check", minimalPath)
	alertText, isLast := strings.CutSuffix(minimal, "5 actions in 1 cluster: 4 safe, 1 violation, 0 unchecked\n")
	require.True(t, isLast, minimal)
	require.Contains(t, alertText, alertID)
	require.Contains(t, original, alertText)

	// The trace has no actors.
	minimalPath = harness.WriteFile(t, "attributed.jsonl", strings.ReplaceAll(readFile(t, minimalPath), `{"cluster":`, `{"actor":"kube-scheduler","cluster":`))
	report, _ := harness.RunCommand(t, 1, "check", "--ignore-initial", "--actor", "kube-scheduler", "--output", "junit", minimalPath)
	require.Contains(t, report, `<testsuites tests="2" failures="1" errors="0" skipped="0">`)
	_, message = harness.RunCommand(t, 2, "check", "--actor", "kube-schedular", minimalPath)
	require.Contains(t, message, `no action of the input has the actor "kube-schedular"`)

	bystander := harness.WriteFile(t, "bystander.jsonl", `{"cluster":"other","version":1,"actor":"bystander","put_node":{"name":"n"}}`)
	report, _ = harness.RunCommand(t, 0, "check", "--actor", "bystander", "--output", "junit", minimalPath, bystander)
	require.Contains(t, report, `<testsuites tests="3" failures="0" errors="0" skipped="1">`)
}
