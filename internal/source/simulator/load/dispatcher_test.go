package load

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/bubble"
)

type countingSender struct{ batchCount, byteCount atomic.Int64 }

func (*countingSender) GetBatchInterval(string) time.Duration { return 50 * time.Millisecond }

func (s *countingSender) SendBatch(_ context.Context, batch client.Batch) error {
	s.batchCount.Add(1)
	s.byteCount.Add(int64(len(batch.Body)))
	return nil
}

func TestLateGeneratorKeepsTheBatchIntervalAndReportsItsDelay(t *testing.T) {
	const intervalCount, delay = 200, 2 * time.Second
	bubble.RunTest(t, func(t *testing.T) {
		config, err := simulator.NewConfig(simulator.PresetTiny)
		require.NoError(t, err)
		fleet, err := simulator.NewFleet(config)
		require.NoError(t, err)
		start := time.Now()
		late := newStream(newSource(fleet.Clusters[0], &Options{Rate: 1, BatchInterval: DefaultBatchInterval}, start), func() {}, nil)
		var sender countingSender
		var group errgroup.Group
		delays := new(delayHistogram)
		d := newDispatcher(late, &sender, &group, delays)
		group.Go(func() error { return d.dispatchRequests(t.Context(), nil, start) })
		time.Sleep(delay)
		for index := range time.Duration(intervalCount) {
			late.intervals <- interval{offset: index * DefaultBatchInterval, bodies: []body{{data: []byte{0}}}}
			time.Sleep(DefaultBatchInterval)
		}
		late.close()
		require.NoError(t, group.Wait())
		require.EqualValues(t, intervalCount, sender.byteCount.Load())
		require.InDelta(t, 20, sender.batchCount.Load(), 3)
		require.InDelta(t, delay, delays.getPercentile(99), float64(100*time.Millisecond))
	})
}
