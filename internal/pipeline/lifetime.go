package pipeline

import (
	"sync/atomic"

	"github.com/to-harbor/plimsoll/internal/platform"
)

// Workers are shared by the successive pipelines of a node.
type Workers struct {
	// Codec runs tasks in parallel. The others are serial.
	Codec, Evaluate, Publish, Checkpoint platform.Worker
}

// NewWorkers creates the workers on loop. Up to parallelism blocks are encoded or decoded at once.
func NewWorkers(loop platform.Loop, parallelism int) Workers {
	return Workers{
		Codec:      loop.NewWorker("codec", parallelism),
		Evaluate:   loop.NewWorker("evaluate", 1),
		Publish:    loop.NewWorker("publish", 1),
		Checkpoint: loop.NewWorker("checkpoint", 1),
	}
}

// lifetime stops all stages of a pipeline together, at the first error or at Close.
type lifetime struct {
	isStopped atomic.Bool
	isClosed  bool
	onFailure func(error)
}

// submit runs task on worker and then completion on the loop, unless the pipeline has stopped. An error stops it
// before the worker's next task, which would otherwise build on state that misses a step.
func (l *lifetime) submit(worker platform.Worker, task func() error, completion func()) {
	var err error
	worker.Submit(func() {
		if l.isStopped.Load() {
			return
		}
		if err = task(); err != nil {
			l.isStopped.Store(true)
		}
	}, func() {
		if err != nil {
			l.fail(err)
		} else if !l.isStopped.Load() {
			completion()
		}
	})
}

func (l *lifetime) fail(err error) {
	l.isStopped.Store(true)
	if !l.isClosed {
		l.onFailure(err)
	}
}
