//go:build kubernetes

package controlplane

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

const logTailBytes = 2000

// Program is a child process that a test can stop and start again. It is killed at the end of the test, and the end
// of its output is logged if the test failed.
type Program struct {
	*localcell.Process
	// Command is the executable and its arguments. A change takes effect at the next Start.
	Command []string
	t       testing.TB
	logPath string
}

// StartProgram starts command.
func StartProgram(t testing.TB, command ...string) *Program {
	p := &Program{Command: command, t: t, logPath: filepath.Join(t.TempDir(), "output.log")}
	p.Start()
	t.Cleanup(func() {
		p.Kill()
		if output := p.ReadLog(); t.Failed() {
			t.Logf("output of %.120s:\n%s", strings.Join(p.Command, " "), output[max(0, len(output)-logTailBytes):])
		}
	})
	return p
}

// Start starts a new run of the program.
func (p *Program) Start() {
	logFile, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(p.t, err)
	defer logFile.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	p.Process, err = localcell.StartProcess(command)
	require.NoError(p.t, err, "run these tests with `make test-kubernetes`, which installs the programs")
}

// Kill sends SIGKILL and waits for the exit.
func (p *Program) Kill() {
	_ = p.Process.Kill() // It fails only if the process has exited.
	_ = p.Wait()
}

// Stop sends SIGTERM and returns the exit error.
func (p *Program) Stop() error {
	require.NoError(p.t, p.Signal(syscall.SIGTERM))
	return p.Wait()
}

// ReadLog returns the output of all runs.
func (p *Program) ReadLog() string {
	output, err := os.ReadFile(p.logPath)
	require.NoError(p.t, err)
	return string(output)
}

// WaitForOutput waits until the output contains text.
func (p *Program) WaitForOutput(text string) {
	p.t.Helper()
	WaitForSuccess(p.t, func() error {
		hasExited := p.HasExited()
		if strings.Contains(p.ReadLog(), text) {
			return nil
		}
		require.False(p.t, hasExited, "%s exited", p.Command[0])
		return fmt.Errorf("the output of %s does not contain %q", p.Command[0], text)
	})
}
