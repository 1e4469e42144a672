//go:build faults

// Package inject wraps the platform of a real node process with faults that a test switches on and off.
//
// The test writes a Faults value to a file, and the node polls that file. The package is linked into plimsoll
// only under the build tag "faults".
package inject

import (
	"encoding/json"
	"os"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// FileVariable is the environment variable that holds the path of a node's fault file.
const FileVariable = "PLIMSOLL_FAULT_FILE"

const pollInterval = 5 * time.Millisecond

// Faults is the set of faults in force on one node.
type Faults struct {
	// IsPowerLost makes the process discard its unsynced writes and exit at once.
	IsPowerLost bool
	// IsDiskHung blocks every write, sync and change of a directory.
	IsDiskHung bool
	// IsDiskFull reports no free space, and fails writes and file creation with ENOSPC.
	IsDiskFull bool
	// SyncDelay is added to every sync.
	SyncDelay time.Duration
	// ClockOffset is added to the wall clock.
	ClockOffset time.Duration
	// PausedLedger, unless it is empty, is a cluster whose first tenant shard applies nothing.
	PausedLedger string
}

// WriteFile atomically replaces the fault file at path.
func (f Faults) WriteFile(path string) error {
	content, err := json.Marshal(f)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// WrapPlatform returns base with the faults of the file that FileVariable names. It panics if it cannot read that file.
func WrapPlatform(base platform.Platform) platform.Platform {
	faults := new(atomic.Pointer[Faults])
	faults.Store(readFaults())
	disk := newDisk(base.Disk, faults)
	go func() {
		for range time.Tick(pollInterval) {
			next := readFaults()
			if next.IsPowerLost {
				must(disk.dropUnsyncedWrites())
				os.Exit(1)
			}
			faults.Store(next)
		}
	}()
	ledger.SetShardHook(func(cluster string, shard int) {
		for shard == 0 && cluster == faults.Load().PausedLedger {
			time.Sleep(pollInterval)
		}
	})
	base.Disk = disk
	base.Clock = clock{base.Clock, faults}
	return base
}

func readFaults() *Faults {
	content, err := os.ReadFile(os.Getenv(FileVariable))
	must(err)
	faults := new(Faults)
	must(json.Unmarshal(content, faults))
	return faults
}

func must(err error) {
	if err != nil {
		panic("fault injection: " + err.Error())
	}
}

type clock struct {
	platform.Clock
	faults *atomic.Pointer[Faults]
}

func (c clock) Now() time.Time { return c.Clock.Now().Round(0).Add(c.faults.Load().ClockOffset) }
