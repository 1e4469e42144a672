package host

import (
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// FindMemoryLimit returns GOMEMLIMIT, or else 90% of the memory that the process can have.
func FindMemoryLimit() (int64, error) {
	return memlimit.Set(memlimit.WithProvider(findAvailableMemory))
}

// findAvailableMemory returns the lower of the process's resource limit and that of its cgroup, or else of the machine.
func findAvailableMemory() (uint64, error) {
	limitBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return min(limitBytes, readDataLimit()), err
}

const noResourceLimit = math.MaxUint64
