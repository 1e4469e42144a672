package node

import (
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestCellResumesAfterATransientReadErrorOnEveryNode(t *testing.T) {
	for _, outage := range []struct {
		size int
		err  error
	}{{1, syscall.EIO}, {3, syscall.EIO}, {3, syscall.ESTALE}, {1, syscall.ENOTCONN}} {
		t.Run(fmt.Sprint(outage.size, " nodes, ", outage.err), func(t *testing.T) {
			c := startCell(t, outage.size, truncateEagerly)
			c.appendActions("n1", 4*time.Second)
			isFailing := false
			for _, name := range c.names {
				c.restartWithInjector(name, func(operation errorfs.Op) error {
					if isFailing && operation.Kind == errorfs.OpOpen && strings.Contains(operation.Path, checkpointsDirectoryName) {
						return &fs.PathError{Op: "open", Path: operation.Path, Err: outage.err}
					}
					return nil
				})
			}
			isFailing = true
			require.False(t, c.RunUntil(10*time.Second, c.nodes["n1"].Ready))
			isFailing = false
			require.Empty(t, c.failures)
			c.requireEqualEvaluation()
		})
	}
}

func TestNodeWithAnUnreadableSegmentServesAgain(t *testing.T) {
	c := startCell(t, 3, truncateEagerly)
	c.appendActions("n1", 4*time.Second)
	var hasFailed, isReplaced atomic.Bool
	c.restartWithInjector("n3", func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && strings.Contains(operation.Path, logDirectoryName) {
			isReplaced.Store(true)
		}
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".wal") && !isReplaced.Load() {
			hasFailed.Store(true)
			return &fs.PathError{Op: "open", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	})
	c.waitUntilServing("n3")
	require.True(t, hasFailed.Load())
	require.Empty(t, c.failures)
	c.requireEqualEvaluation()
}
