package host

import (
	"syscall"
	"time"
)

// GetCPUTime returns the user and system time that this process has consumed.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
