package server

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBarrierSharesOnlyReadsThatStartAfterTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var barrier sharedBarrier
		var doneCount atomic.Int64
		readResults := make(chan error)
		for range 10 {
			go func() {
				if barrier.wait(t.Context(), func(context.Context) error { return <-readResults }) == nil {
					doneCount.Add(1)
				}
			}()
			synctest.Wait()
		}
		for _, expectedCount := range []int64{1, 10} {
			readResults <- nil
			synctest.Wait()
			require.Equal(t, expectedCount, doneCount.Load())
		}
	})
}
