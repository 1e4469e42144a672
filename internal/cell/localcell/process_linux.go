package localcell

import "syscall"

// buildProcessAttributes shields a node from the terminal's signals and kills it when its parent dies.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
