package localcell

import (
	"os"
	"os/exec"
	"runtime"
)

// process is one run of a node.
type process struct {
	*os.Process
	exited chan struct{}
	// exitError is valid once exited is closed.
	exitError error
}

func startProcess(command *exec.Cmd) (*process, error) {
	command.SysProcAttr = buildProcessAttributes()
	started := &process{exited: make(chan struct{})}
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

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}
