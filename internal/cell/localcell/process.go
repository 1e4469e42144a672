package localcell

import (
	"os"
	"os/exec"
	"runtime"
)

// Process is one run of a node or of another program.
type Process struct {
	*os.Process
	exited chan struct{}
	// exitError is valid once exited is closed.
	exitError error
}

// StartProcess starts command. On Linux the process ends when the calling process dies.
func StartProcess(command *exec.Cmd) (*Process, error) {
	command.SysProcAttr = buildProcessAttributes()
	started := &Process{exited: make(chan struct{})}
	startErrors := make(chan error)
	go func() {
		// The parent-death signal is sent when the starting thread ends, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started.Process = command.Process
		startErrors <- err
		if err == nil {
			started.exitError = command.Wait()
			close(started.exited)
		}
	}()
	return started, <-startErrors
}

// Wait blocks until the process has exited and returns its exit error.
func (p *Process) Wait() error {
	<-p.exited
	return p.exitError
}

// HasExited reports whether Wait would return at once.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}
