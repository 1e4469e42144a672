package host

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAvailableMemoryIsWithinTheDataLimit(t *testing.T) {
	// The limit would apply to every other test of the process.
	if os.Getenv("IS_CHILD_PROCESS") == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "IS_CHILD_PROCESS=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_DATA, &original))
	availableBytes, err := findAvailableMemory()
	require.NoError(t, err)
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: availableBytes - 1, Max: original.Max}))
	limitedBytes, err := findAvailableMemory()
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &original))
	require.NoError(t, err)
	require.Equal(t, availableBytes-1, limitedBytes)
}
