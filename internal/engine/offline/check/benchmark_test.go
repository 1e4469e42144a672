package check_test

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/engine/offline/check"
)

var recordingPath = flag.String("recording", "", "the file to check, as written by plimsoll simulate --output")

func BenchmarkCheck(b *testing.B) {
	if *recordingPath == "" {
		b.Skip("-recording is not set")
	}
	actionCount := 0
	for b.Loop() {
		report, err := check.Run(b.Context(), check.Options{Paths: []string{*recordingPath}})
		require.NoError(b, err)
		actionCount += report.SafeCount + report.ViolationCount
	}
	b.ReportMetric(float64(actionCount)/b.Elapsed().Seconds(), "actions/s")
}
