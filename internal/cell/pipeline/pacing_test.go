package pipeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerWaitsUntilLargeResultsAreVisible(t *testing.T) {
	pacer := resultPacer{acceptedAt: time.Second, visibleAt: time.Second}
	pacer.chargeResult(1, pacedBytes/2)
	pacer.chargeResult(1, pacedBytes/2)
	require.False(t, pacer.isFull(), "a result that is proposed and then accepted counts once")
	pacer.chargeResult(3, pacedBytes/2)
	require.False(t, pacer.observeVisible(1, time.Second))
	require.True(t, pacer.isFull())
	require.True(t, pacer.observeVisible(3, 1010*time.Millisecond))
	require.False(t, pacer.isFull())
	require.Equal(t, 1015*time.Millisecond, pacer.resumeAt)

	pacer.chargeResult(5, pacedBytes)
	pacer.cancelProposals(5)
	require.True(t, pacer.isFull(), "an accepted result will become visible")
	pacer.chargeResult(8, pacedBytes)
	pacer.cancelProposals(5)
	require.False(t, pacer.isFull(), "a rejected one will not")
}

func TestHeavyTasksLeaveCoresOnlyToPipelinedOnes(t *testing.T) {
	p := &Pipeline{options: Options{Workers: Workers{CoreCount: 8}}}
	var scheduler taskScheduler
	admitTask := func(task stepTask) bool { return scheduler.admitTask(&runner{pipeline: p}, &task) }
	require.True(t, admitTask(stepTask{isPipelined: true, isHeavy: true}))
	for range 5 {
		require.True(t, admitTask(stepTask{isHeavy: true}))
	}
	require.False(t, admitTask(stepTask{isHeavy: true}))
	require.True(t, admitTask(stepTask{}), "a cluster that is not behind never waits")
	scheduler.releaseTask(&stepTask{isPipelined: true}, 8)
	require.Empty(t, scheduler.waiting)
	for range 20 {
		require.True(t, admitTask(stepTask{isHeavy: true}))
	}
}

func TestPacerAllowsMoreAfterASlowCycle(t *testing.T) {
	var pacer resultPacer
	pacer.observeVisible(0, 10*pacedCycle)
	pacer.chargeResult(1, 9*pacedBytes)
	require.False(t, pacer.isFull())
	pacer.chargeResult(2, pacedBytes)
	require.True(t, pacer.observeVisible(2, 11*pacedCycle))
	pacer.chargeResult(3, pacedBytes)
	require.True(t, pacer.isFull(), "the last cycle was fast")
}
