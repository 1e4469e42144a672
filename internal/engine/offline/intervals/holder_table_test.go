package intervals

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

func TestHolderEndsOnlyIfItsRowsChange(t *testing.T) {
	var ended []Interval
	table := newHolderTable(func(row *Interval) { ended = append(ended, *row) })
	defer table.close()
	pod := api.Holding{Pod: "u", Tenant: "t", Namespace: "s", Name: "web", Node: "n1", Requests: map[string]int64{"a": 1, "b": 2, "c": 3}}
	for since := range int64(20) {
		table.updateHolder(&pod, 1+since)
	}
	table.endHolder(ledger.HolderID{ID: "u", IsClaim: true})
	require.Empty(t, ended)

	pod.Requests = map[string]int64{"a": 1}
	table.updateHolder(&pod, 30)
	require.Len(t, ended, 3)
	expected := Interval{Tenant: "t", Namespace: "s", Name: "web", Pod: "u", Node: "n1", Kind: "request", Resource: "c", Unit: "count", Amount: 3, StartTime: 1}
	require.Equal(t, expected, ended[2])

	table.startScan()
	table.endUnscannedHolders()
	expected.Resource, expected.Amount, expected.StartTime = "a", 1, 30
	require.Equal(t, []Interval{expected}, ended[3:])
	require.True(t, table.isEmpty())
}

func TestHoldersTakeNoGoHeap(t *testing.T) {
	const holderCount = 200_000
	countLiveObjects := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapObjects)
	}
	table := newHolderTable(func(*Interval) {})
	defer table.close()
	before := countLiveObjects()
	for index := range holderCount {
		table.updateHolder(&api.Holding{Pod: fmt.Sprint("pod-", index), Node: "n1"}, 1)
	}
	require.Less(t, countLiveObjects()-before, int64(holderCount/10))
	require.False(t, table.isEmpty())
}
