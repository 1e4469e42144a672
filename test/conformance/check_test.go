// Package conformance_test runs the conformance cases through plimsoll check.
package conformance_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestCasesInAnyOrderAndAtAnyShardCount(t *testing.T) {
	expectedPaths, err := filepath.Glob("testdata/*.expected.jsonl")
	require.NoError(t, err)
	require.NotEmpty(t, expectedPaths)
	for _, expectedPath := range expectedPaths {
		name := strings.TrimSuffix(filepath.Base(expectedPath), ".expected.jsonl")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, expected := "testdata/"+name+".jsonl", readFile(t, expectedPath)
			exitCode := 0
			if strings.Contains(expected, `"violation"`) {
				exitCode = 1
			} else if strings.Contains(expected, `"unchecked"`) {
				exitCode = 3
			}
			actual, _ := harness.RunCommand(t, exitCode, "check", "--all", "--output", "json", path)
			require.Equal(t, expected, actual)

			for _, shardCount := range []int{1, 4, 16} {
				lines := slices.Repeat(strings.Split(readFile(t, path), "\n"), 2)
				if name != "conflicting-duplicate-first-stands" {
					rand.New(rand.NewPCG(uint64(shardCount), 0)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
				}
				actual, _ = harness.RunCommandWithInput(t, "\ufeff"+strings.Join(lines, "\r\n"), exitCode,
					"check", "--all", "--output", "json", "--ledger-shards", strconv.Itoa(shardCount), "-")
				require.Equal(t, expected, actual, "shard count %d", shardCount)
			}
		})
	}
}

func TestInvalidFilesNameLineAndCause(t *testing.T) {
	expectedErrors := map[string]string{
		"truncated-json":              `line 2: .*incomplete`,
		"unknown-nested-field":        `line 2: .*unknown field "capacty"`,
		"no-body":                     `line 1: .*no body`,
		"two-bodies":                  `line 1: .*more than one body`,
		"uppercase-cluster":           `line 1: cluster: .*does not match`,
		"version-zero":                `line 1: version: 0 is below 1`,
		"prev-version-equals-version": `line 2: prev_version: .*not less than version`,
		"negative-amount":             `line 1: .*"cpu".*negative`,
		"amount-above-int64":          `line 1: .*"memory".*above 2\^63-1`,
		"amount-with-unit":            `line 1: .*"memory".*not a decimal integer`,
		"bind-without-node":           `line 2: bind.node: is missing`,
		"duplicate-device-name":       `line 1: .*"gpu-0" is listed twice`,
		"unknown-selector-operator":   `line 1: .*unknown operator "Gt"`,
		"release-inside-snapshot":     `line 1: .*release is not allowed`,
	}
	files, err := os.ReadDir("testdata/invalid")
	require.NoError(t, err)
	require.Len(t, files, len(expectedErrors))
	for name, expected := range expectedErrors {
		stdout, stderr := harness.RunCommand(t, 2, "check", "--all", "testdata/invalid/"+name+".jsonl")
		require.Empty(t, stdout)
		require.Regexp(t, name+".jsonl: "+expected, stderr)
	}
}

func TestExitCodesAndTextOutput(t *testing.T) {
	const first = `{"cluster":"a","version":1,"unbind":{"pod":"p"}}` + "\n"
	for _, test := range []struct {
		input    string
		exitCode int
		output   string
	}{
		{first, 0, "1 action in 1 cluster: 1 safe, 0 violations, 0 unchecked"},
		{`{"cluster":"a","version":9,"prev_version":0,"snapshot":{}}`, 0, "1 safe"},
		{first + `{"cluster":"a","version":9,"prev_version":1,"snapshot":{}}`, 3, "versions 2 to 8 are a lost window"},
		{first + `{"cluster":"a","version":2,"heartbeat":{}}`, 3, "UNCHECKED a up to version 2"},
		{readFile(t, "testdata/held-device-dropped-from-inventory.jsonl"), 1, "Likely cause: the republish"},
		{readFile(t, "testdata/node-returns-over-stale-pods.jsonl"), 1, "UNCHECKED eu-1:5 node1 gpu over-committed: 8 of 4 [node-overcommit]\n  Uncertain: either"},
		{"\n", 2, "the input has no actions"},
	} {
		stdout, stderr := harness.RunCommandWithInput(t, test.input, test.exitCode, "check", "-")
		require.Contains(t, stdout+stderr, test.output)
	}
}

func TestConfigurationChangesVerdicts(t *testing.T) {
	const input = `{"cluster":"a","version":1,"put_node":{"name":"n","capacity":{"cpu":10},"labels":{"tier":"batch"}}}
{"cluster":"a","version":2,"bind":{"pod":"p","namespace":"system","node":"n","requests":{"cpu":15}}}`
	const oversubscription = "oversubscription: [{resource: cpu, ratio: 1.5, node_selector: {match_labels: {tier: batch}}}]\n"
	for content, exitCode := range map[string]int{
		"{}":                                    1,
		"rules: {node-overcommit: {mode: off}}": 0,
		"rules: {node-overcommit: {mode: record}}": 1,
		oversubscription: 0,
		oversubscription + "pinned_limits: [{node: n, counter: cpu, limit: 9}]":           1,
		"exceptions: [{rule: node-overcommit, reason: r, expires: 2200-01-01T00:00:00Z}]": 0,
		"exceptions: [{rule: node-overcommit, reason: r, expires: 2000-01-01T00:00:00Z}]": 1,
	} {
		harness.RunCommandWithInput(t, input, exitCode, "check", "--config", harness.WriteFile(t, "config.yaml", content), "-")
	}
}
