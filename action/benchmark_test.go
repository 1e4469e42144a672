package action_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
)

// recordTrace returns steady-state actions of one cluster of the reference fleet.
var recordTrace = sync.OnceValues(func() ([]action.Action, error) {
	const actionCount = 100_000
	settings, err := simulator.NewConfig(simulator.PresetReference)
	if err != nil {
		return nil, err
	}
	settings.Scale = 1 / float64(settings.ClusterCount)
	fleet, err := simulator.NewFleet(settings)
	if err != nil {
		return nil, err
	}
	var trace []action.Action
	err = load.Record(context.Background(), fleet, load.Options{Rate: actionCount, Duration: 2 * time.Second}, func(actions ...action.Action) error {
		trace = append(trace, actions...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	// Decoding gives the actions the memory layout that they have in a node.
	return action.ParseBinary(binaryEncoding.encode(trace[len(trace)-actionCount:]))
})

func splitTrace(b *testing.B, batchLength int) [][]action.Action {
	trace, err := recordTrace()
	require.NoError(b, err)
	return slices.Collect(slices.Chunk(trace, batchLength))
}

// runPerAction reports the cost of one action, where process handles one of batches.
func runPerAction[T any](b *testing.B, batches []T, batchLength int, process func(T)) {
	b.ReportAllocs()
	b.ResetTimer()
	for index := 0; index*batchLength < b.N; index++ {
		process(batches[index%len(batches)])
	}
}

func BenchmarkEncodings(b *testing.B) {
	for _, format := range encodings {
		for _, batchLength := range []int{10, 400, 1000} {
			batches := splitTrace(b, batchLength)
			var encoded [][]byte
			for _, batch := range batches {
				encoded = append(encoded, format.encode(batch))
			}
			b.Run(fmt.Sprintf("%s/%d/encode", format.name, batchLength), func(b *testing.B) {
				var buffer []byte
				runPerAction(b, batches, batchLength, func(batch []action.Action) { buffer = format.appendActions(buffer[:0], batch) })
				b.ReportMetric(float64(len(slices.Concat(encoded...)))/float64(len(batches)*batchLength), "encoded-B/op")
			})
			b.Run(fmt.Sprintf("%s/%d/decode", format.name, batchLength), func(b *testing.B) {
				runPerAction(b, encoded, batchLength, func(data []byte) {
					if _, err := format.decode(data); err != nil {
						b.Fatal(err)
					}
				})
			})
		}
	}
}

func BenchmarkDigest(b *testing.B) {
	runPerAction(b, splitTrace(b, 1), 1, func(batch []action.Action) { batch[0].Digest() })
}

// BenchmarkReusedDecoding does what a node does with each committed action before its step.
func BenchmarkReusedDecoding(b *testing.B) {
	const batchLength = 1000
	var blocks [][]byte
	for _, batch := range splitTrace(b, batchLength) {
		blocks = append(blocks, blockEncoding.encode(batch))
	}
	var buffer action.BlockBuffer
	runPerAction(b, blocks, batchLength, func(block []byte) {
		actions, err := buffer.Decode(block, action.BlockBase{})
		if err != nil {
			b.Fatal(err)
		}
		action.CacheDigests(actions)
	})
}
