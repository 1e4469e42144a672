//go:build !linux

package host

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

func (clock) Elapsed() time.Duration { return time.Since(processStart) }

// configureVolatile keeps the restart proof in memory. Without tmpfs and a boot ID, every restart counts as a reboot.
func configureVolatile(environment *platform.Platform, _ string) error {
	environment.Volatile = vfs.NewMem()
	environment.VolatilePath = "proof"
	return nil
}

func readDataLimit() uint64 { return noResourceLimit }
