package pipeline

import (
	"errors"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// The errors of WithCluster, besides ErrStopped.
var (
	ErrUnknownCluster = errors.New("unknown cluster")
	ErrReloading      = errors.New("the cluster is being reloaded")
)

// visit is a task of the pipeline's caller on a cluster's machine.
type visit struct {
	task func(*cluster.Cluster) error
	done func(ClusterInfo, error)
}

// WithCluster runs task on a worker, between two steps of the cluster name, and then calls done with the cluster's
// description at that point. The cluster waits for task. An error of task goes to done and has no other effect.
func (p *Pipeline) WithCluster(name string, task func(*cluster.Cluster) error, done func(ClusterInfo, error)) {
	var err error
	switch r := p.runners[name]; {
	case p.isStopped.Load():
		err = ErrStopped
	case r == nil || !r.isCreated():
		err = fmt.Errorf("%w %q", ErrUnknownCluster, name)
	case r.machine == nil:
		err = ErrReloading
	default:
		r.visits = append(r.visits, visit{task, done})
		r.schedule()
		return
	}
	p.options.Platform.Loop.Post(func() { done(ClusterInfo{}, err) })
}

// startVisit runs the oldest visit.
func (r *runner) startVisit() {
	started, machine := r.visits[0], r.machine
	r.visits = slices.Delete(r.visits, 0, 1)
	info := r.describe()
	r.isBusy = true
	r.wasVisited = true
	r.pipeline.submit(r.pipeline.options.Workers.Step, func() error { return started.task(machine) }, func(err error) {
		if r.finishTask(err) {
			r.schedule()
		}
		started.done(info, err)
	})
}

func (r *runner) failVisits(err error) {
	for _, failed := range r.visits {
		r.pipeline.options.Platform.Loop.Post(func() { failed.done(ClusterInfo{}, err) })
	}
	r.visits = nil
}
