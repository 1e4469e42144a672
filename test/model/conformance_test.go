package model_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/model"
	"github.com/to-harbor/plimsoll/test/recording"
	"github.com/to-harbor/plimsoll/test/traces"
)

func checkFile(t *testing.T, path string) []api.Verdict {
	actions, err := recording.ReadAll(t.Context(), path)
	require.NoError(t, err)
	return model.CheckActions(actions, model.PricingFrozen)
}

func readVerdicts(t *testing.T, path string) []api.Verdict {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return parseVerdicts(t, content)
}

func TestModelPassesConformanceCases(t *testing.T) {
	t.Parallel()
	const suffix = ".expected.jsonl"
	expectedPaths, err := filepath.Glob("../conformance/testdata/*" + suffix)
	require.NoError(t, err)
	require.NotEmpty(t, expectedPaths)
	for _, expectedPath := range expectedPaths {
		casePath := strings.TrimSuffix(expectedPath, suffix)
		t.Run(filepath.Base(casePath), func(t *testing.T) {
			require.Equal(t, readVerdicts(t, expectedPath), checkFile(t, casePath+".jsonl"))
		})
	}
}

func TestModelPassesKubernetesTrace(t *testing.T) {
	t.Parallel()
	verdicts := checkFile(t, traces.GetPath("kube-scheduler.actions.jsonl.gz"))
	verdicts = slices.DeleteFunc(verdicts, func(verdict api.Verdict) bool { return verdict.Verdict == api.OutcomeSafe })
	require.Equal(t, readVerdicts(t, traces.GetPath("kube-scheduler.expected.jsonl")), verdicts)
}
