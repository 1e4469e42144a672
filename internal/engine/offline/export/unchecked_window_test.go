package export

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/chain/chaintest"
)

func TestExportRecordsThatItsWindowIsUnchecked(t *testing.T) {
	for name, test := range map[string]struct {
		last     action.Action
		expected []Window
	}{
		"checked":     {chaintest.NewSafeAction(testCluster, 3, 4), nil},
		"gap":         {chaintest.NewViolation(testCluster, 4, 5), []Window{{testCluster, 2, 5}}},
		"lost window": {chaintest.NewSnapshotPart(testCluster, 3, 20, 0, 1), []Window{{testCluster, 2, 10}}},
		"conflict":    {chaintest.NewViolation(testCluster, 2, 3), []Window{{testCluster, 2, 3}}},
	} {
		cell := newTestCell(t)
		cell.appendActions(chaintest.NewSnapshotPart(testCluster, 0, 2, 0, 1), chaintest.NewSafeAction(testCluster, 2, 3), test.last)
		text, err := cell.exportWindow(1, 10)
		require.NoError(t, err)
		var reported []Window
		_, err = evaluateExport(text, Options{ReportUncheckedWindow: func(window Window) { reported = append(reported, window) }})
		require.NoError(t, err)
		require.Equal(t, test.expected, reported, name)
	}
}

func TestDefaultWindowStartsAfterExpiredVerdicts(t *testing.T) {
	cell := newTestCell(t)
	cell.Verdicts.SetRetention(config.Retention{VerdictAge: config.Duration(5 * time.Second)})
	for version := range int64(20) {
		cell.appendActions(chaintest.NewSafeAction(testCluster, version, version+1))
	}
	state, _ := cell.Verdicts.FindCluster(testCluster)
	require.Positive(t, state.ExpiredVersion)
	text, err := cell.exportWindow(0, math.MaxInt64)
	require.NoError(t, err)
	actual, err := evaluateExport(text, Options{})
	require.NoError(t, err)
	require.Equal(t, state.ExpiredVersion+1, actual.evaluated[0])
}
