// Package harness builds the plimsoll binary once for a test package, and runs its commands and cells.
package harness

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

// WaitTimeout and PollInterval apply to a test that waits for a cell.
const (
	WaitTimeout  = time.Minute
	PollInterval = 50 * time.Millisecond
)

// Binary is the path of the executable that RunTests has built.
var Binary string

// RunTests is the body of TestMain.
func RunTests(m *testing.M, buildFlags ...string) {
	flag.StringVar(&Binary, "binary", "", "absolute `path` of the executable to test instead of a build of this source, such as an earlier release")
	flag.Parse()
	if Binary != "" {
		m.Run()
		return
	}
	directory, err := os.MkdirTemp("", "plimsoll-test-")
	if err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(directory)
	if Binary, err = localcell.BuildBinary(context.Background(), directory, buildFlags...); err != nil {
		log.Panic(err)
	}
	m.Run()
}

// RunCommand runs plimsoll to its end and checks its exit code.
func RunCommand(t testing.TB, expectedExitCode int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	return RunCommandWithInput(t, "", expectedExitCode, arguments...)
}

// RunCommandWithInput is RunCommand with standard input.
func RunCommandWithInput(t testing.TB, stdin string, expectedExitCode int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var output, errorOutput strings.Builder
	command := exec.CommandContext(t.Context(), Binary, arguments...)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(stdin), &output, &errorOutput
	err := command.Run()
	require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "plimsoll %v: %v\n%s", arguments, err, &errorOutput)
	return output.String(), errorOutput.String()
}

// StartCell starts a cell that ends with the test, and returns it with a client of all its nodes.
func StartCell(t testing.TB, options localcell.Options) (*localcell.Cell, *client.Client) {
	t.Helper()
	// The first call registers the removal of all temporary directories, which must follow the end of a cell that archives into one.
	_ = t.TempDir()
	options.Binary = Binary
	cell, err := localcell.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, node := range cell.Nodes {
			if t.Failed() {
				t.Logf("log of node %s:\n%s", node.Name, node.ReadLogTail())
			}
		}
		require.NoError(t, cell.Close())
	})
	cellClient, err := cell.NewClient()
	require.NoError(t, err)
	t.Cleanup(cellClient.Close)
	return cell, cellClient
}

// WriteFile writes content to a file in a new temporary directory and returns its path.
func WriteFile(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// WaitUntil repeats check until its assertions pass, and fails the test after WaitTimeout.
func WaitUntil(t testing.TB, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, WaitTimeout, PollInterval)
}

// PauseNode returns once the process of node has stopped. SIGSTOP is asynchronous: on a busy machine, the other
// threads serve requests until one has handled the signal.
func PauseNode(t testing.TB, node *localcell.Node) {
	t.Helper()
	require.NoError(t, node.Pause())
	WaitUntil(t, func(t *assert.CollectT) {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID()))
		require.NoError(t, err)
		require.Contains(t, string(status), "State:\tT")
	})
}

// HashFiles returns the checksum of each file below directory, by its relative path.
func HashFiles(t testing.TB, directory string) map[string]uint64 {
	t.Helper()
	checksums, root := map[string]uint64{}, os.DirFS(directory)
	require.NoError(t, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(root, path)
		checksums[path] = xxh3.Hash(content)
		return err
	}))
	return checksums
}
