package server

import (
	"context"
	"sync"
)

// sharedBarrier lets concurrent requests share one linearizable read. All its callers must pass the same read.
type sharedBarrier struct {
	mutex     sync.Mutex
	isRunning bool
	// callbacks wait for the next read.
	callbacks []func(error)
}

// wait returns the result of a call of read that started after wait was called.
func (b *sharedBarrier) wait(ctx context.Context, read func(context.Context) error) error {
	results := make(chan error, 1)
	b.waitAsync(read, func(err error) { results <- err })
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-results:
		return err
	}
}

// waitAsync is wait with a callback, which must not block.
func (b *sharedBarrier) waitAsync(read func(context.Context) error, done func(error)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.callbacks = append(b.callbacks, done)
	if !b.isRunning {
		b.isRunning = true
		go b.runReads(read)
	}
}

func (b *sharedBarrier) runReads(read func(context.Context) error) {
	for callbacks := b.takeCallbacks(); len(callbacks) > 0; callbacks = b.takeCallbacks() {
		ctx, cancel := context.WithTimeout(context.Background(), commitTimeout)
		err := read(ctx)
		cancel()
		for _, done := range callbacks {
			done(err)
		}
	}
}

// takeCallbacks ends the run if no callback waits.
func (b *sharedBarrier) takeCallbacks() []func(error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	callbacks := b.callbacks
	b.callbacks = nil
	b.isRunning = len(callbacks) > 0
	return callbacks
}
