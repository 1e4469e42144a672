package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// finishTasks gives r the steps of taskCount tasks, each with the given weight of input and size of alerts.
func finishTasks(r *runner, taskCount int, weight, alertBytes int64) {
	for range taskCount {
		r.storm.addStep(alertBytes, 0)
		r.density.addTask([]localStep{{byteCount: alertBytes, isAwaited: true}, {byteCount: weight}}, weight)
	}
}

func TestOnlyAStormWhoseWorkIsMostlyAlertsIsDense(t *testing.T) {
	r := &runner{}
	finishTasks(r, 1, 300, 4000)
	require.False(t, r.isDense(), "one alert is no storm")
	finishTasks(r, 50, 300, 4000)
	require.True(t, r.isDense())
	finishTasks(r, 50, 1<<20, 40_000)
	require.True(t, r.storm.isStorming())
	require.False(t, r.isDense(), "a backlog with a few alerts keeps all workers")
}

func TestDenseClustersLeaveOutputAndTheLightPoolToOthers(t *testing.T) {
	p := &Pipeline{options: Options{MemoryLimitBytes: 8 << 30}, outputBytes: maxDenseOutputBytes}
	dense, healthy := &runner{pipeline: p}, &runner{pipeline: p}
	finishTasks(dense, 50, 300, 4000)
	for _, r := range []*runner{dense, healthy} {
		r.outputBytes, r.unevaluated.weight = minOutputBytes, 2*maxUnpooledWeight
	}
	require.True(t, dense.isBlocked())
	require.False(t, healthy.isBlocked())
	densePool, _ := dense.selectPool()
	healthyPool, _ := healthy.selectPool()
	require.NotSame(t, healthyPool, densePool)
}
