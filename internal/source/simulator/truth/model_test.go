package truth_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/simulator/truth"
	"github.com/to-harbor/plimsoll/test/recording"
	"github.com/to-harbor/plimsoll/test/traces"
)

var partlyModelledKeys = regexp.MustCompile(`"(transaction|put_charges|uuid|uid|ingress)":`)

func TestModelMatchesConformanceCases(t *testing.T) {
	paths, err := filepath.Glob("../../../../test/conformance/testdata/*.expected.jsonl")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, expectedPath := range paths {
		stem := strings.TrimSuffix(expectedPath, ".expected.jsonl")
		t.Run(filepath.Base(stem), func(t *testing.T) {
			switch filepath.Base(stem) {
			case "sums-beyond-int64-do-not-wrap", "claim-amounts-saturate-at-int64":
				t.Skip("the model requires sums below 2^63")
			case "raise-from-zero-hides-overcommit", "snapshot-order-new-pod-first", "snapshot-order-new-pod-last":
				t.Skip("the model covers neither a raise from a limit of 0 nor the restated pods of an unknown node")
			}
			actions, err := os.ReadFile(stem + ".jsonl")
			require.NoError(t, err)
			if partlyModelledKeys.Match(actions) {
				t.Skip("the model covers these bodies only as far as the simulator uses them")
			}
			requireViolations(t, stem+".jsonl", expectedPath)
		})
	}
}

func TestModelMatchesKubernetesTrace(t *testing.T) {
	stem := traces.GetPath("kube-scheduler")
	requireViolations(t, stem+".actions.jsonl.gz", stem+".expected.jsonl")
}

// requireViolations applies the actions that are not expected to be unchecked, and compares their rules.
func requireViolations(t *testing.T, actionsPath, expectedPath string) {
	content, err := os.ReadFile(expectedPath)
	require.NoError(t, err)
	expected := map[string]api.Verdict{}
	for line := range bytes.Lines(content) {
		var verdict api.Verdict
		require.NoError(t, json.Unmarshal(line, &verdict))
		expected[verdict.ID] = verdict
	}
	models := map[string]*truth.Model{}
	for _, next := range readInVersionOrder(t, actionsPath) {
		if models[next.Cluster] == nil {
			models[next.Cluster] = truth.NewModel()
		}
		if verdict := expected[next.ID()]; verdict.Verdict != api.OutcomeUnchecked {
			require.Equal(t, verdict.Rules, models[next.Cluster].Apply(next), next.ID())
		}
	}
}

// readInVersionOrder returns the first action of each ID, with the parts of a snapshot merged.
func readInVersionOrder(t *testing.T, path string) []*action.Action {
	actions, err := recording.ReadAll(t.Context(), path)
	require.NoError(t, err)
	var ordered []*action.Action
	firstByID := map[string]*action.Action{}
	for _, next := range actions {
		first := firstByID[next.ID()]
		if part, isPart := next.Body.(*action.Snapshot); isPart && first != nil {
			first.Body = &action.Snapshot{Objects: slices.Concat(first.Body.(*action.Snapshot).Objects, part.Objects)}
		} else if first == nil && !next.IsHeartbeat() {
			firstByID[next.ID()], ordered = &next, append(ordered, &next)
		}
	}
	slices.SortFunc(ordered, func(a, b *action.Action) int { return cmp.Compare(a.Version, b.Version) })
	return ordered
}
