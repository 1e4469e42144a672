package pipeline

// An alert takes about ten times the CPU time of a safe action. A cluster in a storm whose work is mostly alerts is dense.
// When cores are scarce, dense clusters queue among themselves: in admission, for Workers.Storm, and for the memory of
// their output. No other cluster waits behind them (journal/busy-host.md).
const (
	// A cluster is dense if its steps with alerts have 1/densityDivisor of its input's weight, at about 4 alerts in 100 actions.
	densityDivisor = 2
	// densityTaskCount is about the number of tasks over which that is averaged.
	densityTaskCount = 8
)

// alertDensity has exponential averages over the tasks of one cluster.
type alertDensity struct{ alertBytes, weight int64 }

// addTask takes the steps of a task, and the weight of the input that they have evaluated.
func (d *alertDensity) addTask(steps []localStep, weight int64) {
	d.alertBytes -= d.alertBytes / densityTaskCount
	d.weight += weight - d.weight/densityTaskCount
	for index := range steps {
		if steps[index].isAwaited {
			d.alertBytes += steps[index].byteCount
		}
	}
}

func (r *runner) isDense() bool {
	return r.storm.isStorming() && densityDivisor*r.density.alertBytes >= r.density.weight
}
