package host

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestBlockedTaskDelaysNoOtherTaskOrCompletionOfItsPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := StartLoop()
		defer loop.Stop()
		worker, release, completions := loop.NewWorker("parallel", 2), make(chan struct{}), make(chan string, 3)
		start := time.Now()
		worker.Submit(func() { time.Sleep(maxPoolDelay / 4) }, func() { completions <- "before" })
		worker.Submit(func() { <-release }, func() { completions <- "blocked" })
		worker.Submit(func() {}, func() { completions <- "after" })
		require.Equal(t, []string{"before", "after"}, []string{<-completions, <-completions})
		require.Equal(t, maxPoolDelay, time.Since(start))
		close(release)
		require.Equal(t, "blocked", <-completions)
	})
}

func TestExpeditedCompletionDoesNotWaitForItsBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := StartLoop()
		defer loop.Stop()
		worker, completed, start := loop.NewWorker("parallel", 2), make(chan struct{}), time.Now()
		worker.Submit(func() {
			time.Sleep(maxPoolDelay / 4)
			worker.Expedite()
		}, func() { close(completed) })
		worker.Submit(func() { time.Sleep(maxPoolDelay / 2) }, nil)
		<-completed
		require.Equal(t, maxPoolDelay/4, time.Since(start))
	})
}

func TestDispatchRunsOnTheCallerOnlyWhileTheLoopIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := StartLoop()
		defer loop.Stop()
		var order []string
		record := func(name string) func() { return func() { order = append(order, name) } }
		loop.Dispatch(func() {
			loop.Dispatch(record("nested"))
			record("first")()
		})
		require.Equal(t, []string{"first", "nested"}, order)

		release := make(chan struct{})
		loop.Post(func() { <-release })
		synctest.Wait()
		loop.Post(record("posted"))
		loop.Dispatch(record("dispatched"))
		require.Len(t, order, 2)
		close(release)
		synctest.Wait()
		require.Equal(t, []string{"first", "nested", "posted", "dispatched"}, order)
	})
}

func TestDispatchLeavesLongWorkToTheLoopAndStopWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, startTime, isFinished := StartLoop(), time.Now(), false
		loop.Dispatch(func() {
			loop.Post(func() { time.Sleep(time.Second) })
			time.Sleep(maxDispatchDuration)
		})
		require.Equal(t, maxDispatchDuration, time.Since(startTime))
		time.Sleep(2 * time.Second)

		go loop.Dispatch(func() {
			time.Sleep(time.Second)
			isFinished = true
		})
		synctest.Wait()
		loop.Stop()
		require.True(t, isFinished)
		loop.Dispatch(func() { t.Error("a callback ran after Stop") })
	})
}

func TestConcurrentCallersRunEveryCallbackOnceAndInTheirOrder(t *testing.T) {
	const callerCount, callbackCount = 8, 2000
	loop := StartLoop()
	defer loop.Stop()
	var counts [callerCount]int
	var remaining sync.WaitGroup
	totalCount := 0
	remaining.Add(callerCount * callbackCount)
	for caller := range callerCount {
		go func() {
			for index := range callbackCount {
				schedule := []func(func()){loop.Post, loop.Dispatch}[(caller+index/3)%2]
				schedule(func() {
					assert.Equal(t, index, counts[caller])
					counts[caller]++
					totalCount++
					remaining.Done()
				})
			}
		}()
	}
	remaining.Wait()
	require.Equal(t, callerCount*callbackCount, totalCount)
}
