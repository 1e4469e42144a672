// Package condition makes a wait on a sync.Cond cancelable.
package condition

import (
	"context"
	"sync"
)

// WaitUntil waits on cond until isSatisfied returns true or ctx ends. The caller holds cond.L.
func WaitUntil(ctx context.Context, cond *sync.Cond, isSatisfied func() bool) error {
	if isSatisfied() {
		return nil
	}
	stop := context.AfterFunc(ctx, func() {
		cond.L.Lock()
		defer cond.L.Unlock()
		cond.Broadcast()
	})
	defer stop()
	for !isSatisfied() {
		if err := ctx.Err(); err != nil {
			return err
		}
		cond.Wait()
	}
	return nil
}
