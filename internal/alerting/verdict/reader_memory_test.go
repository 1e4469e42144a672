package verdict

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

func TestWaitingScansKeepNoBlock(t *testing.T) {
	const alertCount, alertBytes, readerCount = 2 * blockAlertCount, 16 << 10, 50
	s := newTestStore(t, Options{})
	defer s.Close()
	result := cluster.EpochOutcome{Cluster: "a", State: cluster.ChainState{End: alertCount, Highest: alertCount}}
	for version := int64(1); version <= alertCount; version++ {
		result.Evaluated = append(result.Evaluated, version)
		result.Alerts = append(result.Alerts, api.Alert{
			ID: action.FormatID("a", version), Cluster: "a", Version: version, Rules: rules.ListNames()[:1], Summary: strings.Repeat("x", alertBytes),
		})
	}
	s.applyOutcomes(result)
	s.restoreFromCheckpoint()
	measureLiveBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	initialBytes := measureLiveBytes()
	// Each reader starts the next one at its first alert, so that all are open together.
	var scanAlerts func(remainingCount int)
	scanAlerts = func(remainingCount int) {
		if remainingCount == 0 {
			require.Less(t, measureLiveBytes()-initialBytes, int64(readerCount*blockAlertCount*alertBytes/2))
			return
		}
		lastSeq, err := s.ScanAlerts(api.AlertQuery{}, func(seq uint64, line []byte) error {
			if seq == 1 {
				scanAlerts(remainingCount - 1)
			}
			require.Greater(t, len(line), alertBytes)
			return nil
		})
		require.NoError(t, err)
		require.EqualValues(t, alertCount, lastSeq)
	}
	scanAlerts(readerCount)
}
