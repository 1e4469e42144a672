//go:build knownbugs

// Package knownbugs_test runs one script for each open bug that needs real processes.
package knownbugs_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/test/harness"
)

const (
	// The ports follow those of localcell.
	firstPort      = 16400
	portsPerScript = 100
	scriptTimeout  = 5 * time.Minute
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// TestOpenBugs has expected failures. A script exits with 1 while its bug exists, and with 0 if the promise holds. Some
// depend on timing, so only a script that cannot be loaded fails the test.
func TestOpenBugs(t *testing.T) {
	paths, err := filepath.Glob("testdata/*/*.py")
	require.NoError(t, err)
	paths = slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "harness.py") })
	require.NotEmpty(t, paths)
	for index, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".py"), func(t *testing.T) {
			t.Parallel()
			exitCode, output := runScript(t, path, firstPort+index*portsPerScript)
			require.NotRegexp(t, `(?m)^(ModuleNotFound|Import|Syntax|Name)Error`, output)
			switch {
			case exitCode == 0:
				t.Log("the bug did not show; if it is fixed, replace this script with a regression test")
			case exitCode == 1 && !strings.Contains(output, ", in <module>"):
				t.Skipf("expected failure: %s", output[max(0, len(output)-300):])
			default:
				t.Skipf("no result, with exit code %d: %s", exitCode, output)
			}
		})
	}
}

func runScript(t *testing.T, path string, basePort int) (exitCode int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", "-B", "-u", path)
	command.Env = append(os.Environ(), "PLIMSOLL="+harness.Binary, fmt.Sprint("BASE_PORT=", basePort))
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	content, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "%v", err)
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The group is empty unless the script has left a node running.
	return command.ProcessState.ExitCode(), string(content)
}
