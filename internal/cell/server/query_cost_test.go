package server

import (
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

// nodeWithoutFullStatus fails a test that asks for the status of all clusters.
type nodeWithoutFullStatus struct {
	Node
	t *testing.T
}

func (n nodeWithoutFullStatus) Status() api.Status {
	n.t.Error("the server has described every cluster")
	return n.Node.Status()
}

func TestStatusOfOneClusterDescribesNoOther(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, formatOvercommit("eu-1", 1)+formatOvercommit("eu-1@2", 1)+formatOvercommit("eu-10", 1))
	s.handler.node = nodeWithoutFullStatus{s.node, t}
	s.handler.reader.Node = s.handler.node
	actual := s.sendRequest("GET /v1/status?cluster=eu-1", nil)
	requireReply(t, actual, http.StatusOK, `"cluster":"eu-1@2"`)
	require.Equal(t, 2, strings.Count(actual.body, `"checked_version":2`))
}

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // This empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestNewestFleetAlertsAreNotKeptInMemory(t *testing.T) {
	const alertCount, readerCount, maxBytesPerAlert = 2000, 16, 500
	s := startCells(t, 1)[0]
	var lines strings.Builder
	for number := 1; number <= alertCount; number++ {
		lines.WriteString(formatOvercommit("eu-1", number))
	}
	s.checkActions(t, lines.String())
	initialBytes := measureLiveBytes()
	// Each reader starts the next one at its first alert, so that all are open together.
	var readAlerts func(remainingCount int)
	readAlerts = func(remainingCount int) {
		if remainingCount == 0 {
			require.Less(t, measureLiveBytes()-initialBytes, int64(readerCount*alertCount*maxBytesPerAlert))
			return
		}
		var lastSeq uint64
		for lastSeq == 0 { // A cell that is slow to answer yields only a notice.
			require.NoError(t, s.handler.fleetView.ReadAlerts(t.Context(), fleet.Cursor{}, api.AlertQuery{Newest: alertCount}, false, func(line *api.FleetAlert) error {
				if line.Alert == nil {
					return nil
				}
				if lastSeq++; lastSeq == 1 {
					readAlerts(remainingCount - 1)
				}
				require.Equal(t, lastSeq, line.Seq)
				return nil
			}))
		}
	}
	readAlerts(readerCount)
}
