package host

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

var bootClock = newSuspensionClock(func() time.Duration {
	bootTime := readBootTime()
	return bootTime - time.Since(processStart)
})

// Elapsed follows CLOCK_BOOTTIME, which unlike Go's monotonic clock also counts a suspension of the machine.
func (clock) Elapsed() time.Duration { return bootClock.computeElapsed(readProcessClocks()) }

func readBootTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(fmt.Errorf("read CLOCK_BOOTTIME: %w", err))
	}
	return time.Duration(now.Nano())
}

// configureVolatile selects a file on tmpfs that is private to this user and named after dataDirectory.
func configureVolatile(environment *platform.Platform, dataDirectory string) error {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return err
	}
	absolutePath, err := filepath.Abs(dataDirectory)
	if err != nil {
		return err
	}
	directory := fmt.Sprintf("/dev/shm/plimsoll-%d", os.Geteuid())
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	var stat unix.Stat_t
	if err := unix.Lstat(directory, &stat); err != nil {
		return fmt.Errorf("lstat %s: %w", directory, err)
	}
	if int(stat.Uid) != os.Geteuid() || stat.Mode&0o007 != 0 {
		return fmt.Errorf("%s must belong to user %d and be closed to other users", directory, os.Geteuid())
	}
	environment.Volatile = vfs.Default
	environment.VolatilePath = fmt.Sprintf("%s/%x", directory, sha256.Sum256([]byte(absolutePath)))
	environment.BootID = strings.TrimSpace(string(bootID))
	return nil
}

// readDataLimit returns RLIMIT_DATA, which bounds the private mappings that hold the heap and the ledgers.
func readDataLimit() uint64 {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_DATA, &limit) != nil {
		return noResourceLimit
	}
	return limit.Cur
}
