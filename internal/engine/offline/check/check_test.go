package check_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/offline/check"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// The build tag invariants overwrites each released chunk with question marks.
func TestReportDoesNotDependOnWhenChunksAreReused(t *testing.T) {
	settings, err := simulator.NewConfig(simulator.PresetTinyGPUCloud)
	require.NoError(t, err)
	fleet, err := simulator.NewFleet(settings)
	require.NoError(t, err)
	lines := make([][]byte, 30_000)
	var violationCount int64
	for index := range lines {
		commit := fleet.Next(1)
		lines[index] = action.AppendJSON(nil, &commit.Action)
		if commit.Rules != nil {
			violationCount++
		}
	}
	runCheck := func() string {
		report, err := check.Run(t.Context(), check.Options{Paths: []string{actionfile.StandardStream}, Stdin: bytes.NewReader(slices.Concat(lines...))})
		require.NoError(t, err)
		var text strings.Builder
		require.NoError(t, report.WriteText(&text))
		return text.String()
	}
	expected := runCheck()
	require.Contains(t, expected, humanize.Comma(violationCount)+" violations")
	require.NotContains(t, expected, "??")
	random := rand.New(rand.NewPCG(1, 2))
	for window := range slices.Chunk(lines, 12_000) {
		random.Shuffle(len(window), func(a, b int) { window[a], window[b] = window[b], window[a] })
	}
	require.Equal(t, expected, runCheck())
}

func TestRecordingWithConflictingDuplicateIsIncomplete(t *testing.T) {
	lines := `{"cluster":"a","version":1,"unbind":{"pod":"first"}}` + "\n" + `{"cluster":"a","version":1,"unbind":{"pod":"second"}}`
	report, err := check.Run(t.Context(), check.Options{Paths: []string{actionfile.StandardStream}, Stdin: strings.NewReader(lines)})
	require.NoError(t, err)
	require.False(t, report.IsComplete())
}
