//go:build !linux

package localcell

import "syscall"

// buildProcessAttributes leaves a node in its parent's process group: without a parent-death signal, the
// terminal's signals are what ends it if the parent dies.
func buildProcessAttributes() *syscall.SysProcAttr { return nil }
