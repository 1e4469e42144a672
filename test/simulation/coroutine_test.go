package simulation

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"testing"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

// callTimeout ends a call whose process has died or is paused.
const callTimeout = 5 * time.Second

var errCallTimeout = errors.New("the call has timed out")

// coroutine runs blocking code, such as an HTTP handler's, in virtual time. It runs only between two events of its
// world, so the seed still determines the order of everything.
type coroutine struct {
	world  *simulated.World
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
}

type coroutineKey struct{}

// startCoroutine runs body, which passes ctx to waitForCallback wherever it would block.
func startCoroutine(t *testing.T, world *simulated.World, body func(ctx context.Context)) {
	started := &coroutine{world: world}
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		started.yield = yield
		// iter.Pull would raise a panic again in the caller, without this stack.
		defer func() {
			if value := recover(); value != nil {
				panic(fmt.Sprintf("%v\n%s", value, debug.Stack()))
			}
		}()
		body(context.WithValue(context.Background(), coroutineKey{}, started))
	})
	started.resume = resume
	t.Cleanup(func() {
		stop()
		stop = nil // The parent test keeps t, and t keeps this function, which would keep the whole world.
	})
	world.Schedule(0, func() { resume() })
}

// waitForCallback suspends the coroutine of ctx until start has called done, or callTimeout has passed.
func waitForCallback(ctx context.Context, start func(done func(error))) (result error) {
	waiting, isFinished := ctx.Value(coroutineKey{}).(*coroutine), false
	finish := func(err error) {
		if !isFinished {
			isFinished, result = true, err
			waiting.world.Schedule(0, func() { waiting.resume() })
		}
	}
	start(finish)
	waiting.world.Schedule(callTimeout, func() { finish(errCallTimeout) })
	if !waiting.yield(struct{}{}) {
		return context.Canceled
	}
	return result
}
