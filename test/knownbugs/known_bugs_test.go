//go:build knownbugs

// Package knownbugs_test runs one script for each open bug that needs real processes.
package knownbugs_test

import (
	"context"
	"errors"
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

// TestOpenBugs has expected failures. It fails if a script's bug is gone, and if the script has no result.
func TestOpenBugs(t *testing.T) {
	paths, err := filepath.Glob("testdata/*/*.py")
	require.NoError(t, err)
	paths = slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "harness.py") })
	require.NotEmpty(t, paths)
	for index, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".py"), func(t *testing.T) {
			t.Parallel()
			exitCode, output := runScript(t, path, firstPort+index*portsPerScript)
			require.NoError(t, checkExpectedFailure(exitCode, output), output)
			t.Skipf("expected failure: %s", output[max(0, len(output)-300):])
		})
	}
}

// checkExpectedFailure returns nil if a script has shown its bug, for which it exits with 1. So does Python after an
// uncaught exception.
func checkExpectedFailure(exitCode int, output string) error {
	switch {
	case exitCode == 0:
		return errors.New("the bug did not show: if it is fixed, replace this script with a regression test")
	case exitCode != 1 || strings.Contains(output, ", in <module>") || strings.Contains(output, "SyntaxError"):
		return fmt.Errorf("the script has no result, with exit code %d", exitCode)
	}
	return nil
}

func TestOnlyAShownBugIsAnExpectedFailure(t *testing.T) {
	for source, isExpected := range map[string]bool{
		"raise SystemExit(1)": true, "raise SystemExit(0)": false, "raise SystemExit(2)": false, "raise RuntimeError": false, "(": false,
	} {
		err := checkExpectedFailure(runScript(t, harness.WriteFile(t, "script.py", source), 0))
		require.Equal(t, isExpected, err == nil, source)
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
