package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/cell/status"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// The entries of a data directory. docs/internals/formats/data-directory.md describes them.
const (
	lockFileName             = "LOCK"
	restoreMarkerFileName    = "RESTORED"
	logDirectoryName         = "log"
	checkpointsDirectoryName = "checkpoints"
	liveDirectoryName        = "live"
)

// environment is what the components of a node share.
type environment struct {
	platform.Platform
	options     Options
	logger      *slog.Logger
	log         *replica.Set
	checkpoints *checkpoint.Directory
	workers     pipeline.Workers
	tracker     *status.Tracker
	metrics     *metrics
	// pipeline is nil while a checkpoint is being loaded or replaced. It is used on the loop only.
	pipeline *pipeline.Pipeline
}

func (e *environment) countGroups() int { return 1 + e.options.Routing.ShardCount }

// listTruncatedIndexes returns the index of each group that a checkpoint must cover to continue into the local log.
func (e *environment) listTruncatedIndexes() []uint64 {
	indexes := make([]uint64, e.countGroups())
	for number, group := range e.log.GetStatus().Groups {
		indexes[number] = max(group.FirstIndex, 1) - 1
	}
	return indexes
}

func (e *environment) buildStorageOptions(name string) kv.Options {
	options := kv.Options{FS: e.Disk, BlockEntryCount: e.options.BlockEntryCount}
	if !e.options.InMemoryStores {
		options.Directory = e.Disk.PathJoin(e.options.DataDirectory, liveDirectoryName, name)
	}
	return options
}

// openDataDirectory creates and locks a data directory, and opens its checkpoints.
func openDataDirectory(disk vfs.FS, path string) (io.Closer, *checkpoint.Directory, error) {
	if err := platform.CreateDirectory(disk, path); err != nil {
		return nil, nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := disk.Lock(disk.PathJoin(path, lockFileName))
	if err != nil {
		if _, isPathError := errors.AsType[*fs.PathError](err); isPathError {
			return nil, nil, fmt.Errorf("data directory %s is not writable: %w", path, err)
		}
		return nil, nil, fmt.Errorf("lock data directory %s, which another process may be using: %w", path, err)
	}
	checkpoints, err := checkpoint.OpenDirectory(disk, disk.PathJoin(path, checkpointsDirectoryName))
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return lock, checkpoints, nil
}
