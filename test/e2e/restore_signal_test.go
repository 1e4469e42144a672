package e2e_test

import (
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/test/harness"
)

func TestRestoreFromAStalledPipeEndsOnSignal(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	dataDirectory := t.TempDir()
	command := exec.CommandContext(ctx, harness.Binary, "restore", "--replace", "standalone", "--data-dir", dataDirectory, "-")
	stdin, err := command.StdinPipe()
	require.NoError(t, err)
	defer stdin.Close()
	require.NoError(t, command.Start())
	require.Eventually(t, func() bool {
		entries, err := os.ReadDir(dataDirectory)
		return err == nil && len(entries) > 0
	}, harness.WaitTimeout, 10*time.Millisecond)
	require.NoError(t, command.Process.Signal(syscall.SIGTERM)) // A background job inherits an ignored SIGINT.
	require.Error(t, command.Wait())
	require.NoError(t, ctx.Err(), "restore has ignored the signal")
}
