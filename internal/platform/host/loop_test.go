package host

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSerialWorkerKeepsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := StartLoop()
		defer loop.Stop()
		worker := loop.NewWorker("serial", 1)
		var started, completed []int
		for i := range 100 {
			worker.Submit(func() { started = append(started, i) }, func() { completed = append(completed, i) })
		}
		synctest.Wait()
		require.Len(t, started, 100)
		require.True(t, slices.IsSorted(started))
		require.Equal(t, started, completed)
	})
}

func TestStopWaitsForRunningTasksAndDiscardsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, startedAt := StartLoop(), time.Now()
		worker := loop.NewWorker("parallel", 2)
		for range 5 {
			worker.Submit(func() { time.Sleep(time.Second) }, func() { t.Error("a completion ran after Stop") })
		}
		loop.PostAfter(time.Millisecond, func() { t.Error("a timer ran after Stop") })
		synctest.Wait()
		loop.Stop()
		require.Equal(t, time.Second, time.Since(startedAt))
	})
}
