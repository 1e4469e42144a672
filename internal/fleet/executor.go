package fleet

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/to-harbor/plimsoll/api"
)

const moveTimeout = time.Hour

// Executor runs the steps of a move, and waits for them. key is equal for equal steps.
type Executor func(ctx context.Context, key string, steps func(context.Context) error) error

// NewDetachedExecutor returns an Executor whose steps outlive ctx, so that a lost connection does not leave a cluster
// fenced. A repeated request joins the steps that are running.
func NewDetachedExecutor() Executor {
	var running singleflight.Group
	return func(ctx context.Context, key string, steps func(context.Context) error) error {
		results := running.DoChan(key, func() (any, error) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), moveTimeout)
			defer cancel()
			return nil, steps(ctx)
		})
		select {
		case result := <-results:
			return result.Err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// NewHostOptions returns the MoverOptions of a real process, without the node and its state machines.
func NewHostOptions(cells Cells) MoverOptions {
	return MoverOptions{Cells: cells, Execute: NewDetachedExecutor(), DrawAttemptID: rand.Uint64, CoreCount: runtime.GOMAXPROCS(0), GetTime: time.Now}
}

// callCells is forEachCell, unless the options require the calls to be in order.
func (m *Mover) callCells(cells []api.Cell, call func(cell string) error) (results []error) {
	if !m.options.CallsCellsInOrder {
		return forEachCell(cells, call)
	}
	for _, cell := range cells {
		results = append(results, call(cell.Name))
	}
	return results
}
