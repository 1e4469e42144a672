package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"
)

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
