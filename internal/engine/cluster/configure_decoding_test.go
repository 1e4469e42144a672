package cluster

import (
	"encoding/json"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

func TestClustersShareTheMemoryOfPinnedLimits(t *testing.T) {
	const pinCount, clusterCount, maxBytesPerPin = 5000, 40, 40
	stored := &Configure{Revision: 3, FeatureVersion: MaxFeatureVersion, Evaluation: new(config.Evaluation)}
	for index := range pinCount {
		stored.Evaluation.PinnedLimits = append(stored.Evaluation.PinnedLimits, config.PinnedLimit{Node: fmt.Sprint("node-", index), Counter: "gpu"})
	}
	encoded, err := json.Marshal(stored)
	require.NoError(t, err)
	measureHeapBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	// Under the race detector, the first ledger allocates the shared region in the Go heap.
	first := ledger.New("first", ledger.Options{})
	stored.ApplyTo(first)
	defer runtime.KeepAlive(first)
	initialBytes, loaded := measureHeapBytes(), map[*Configure]*ledger.Ledger{}
	for index := range clusterCount {
		configure := new(Configure)
		require.NoError(t, json.Unmarshal(encoded, configure))
		require.Equal(t, stored.Revision, configure.Revision)
		require.Len(t, configure.Evaluation.PinnedLimits, pinCount)
		loaded[configure] = ledger.New(fmt.Sprint("eu-", index), ledger.Options{})
		configure.ApplyTo(loaded[configure])
	}
	require.Less(t, measureHeapBytes()-initialBytes, int64(clusterCount*pinCount*maxBytesPerPin))
	runtime.KeepAlive(loaded)
}
