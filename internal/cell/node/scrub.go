package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
)

const (
	// scrubInterval is how often every file of the newest checkpoint is compared with its checksum.
	scrubInterval = 30 * time.Minute
	// firstScrubDelay follows a load, which has not read all tables. It leaves the disk to the catch-up first.
	firstScrubDelay = time.Minute
	// scrubBytesPerSecond reads the largest default store in minutes, and leaves the disk to the log.
	scrubBytesPerSecond = 64 << 20
	// scrubTaskBytes ends a task. A larger file is a task of its own.
	scrubTaskBytes = 8 << 20
)

// scrubber is the checkpointer's state for finding damage in the files that checkpoints share, which may otherwise
// not be read for months. A pass goes through the paths in order, and continues in whichever checkpoint is the base.
type scrubber struct {
	nextScrubAt time.Duration
	isScrubbing bool
	// scrubbedPath is the last path of the running pass, or "".
	scrubbedPath string
}

// restartScrub makes a new pass start at startAt.
func (s *scrubber) restartScrub(startAt time.Duration) {
	s.nextScrubAt = startAt
	s.scrubbedPath = ""
}

// scrub verifies the next files. The live stores use the same tables, so only a reload repairs one of those. Any other
// file can be written again from memory.
func (c *checkpointer) scrub() {
	current := c.loader.storage
	base := current.base
	files, byteCount := selectScrubbedFiles(base, c.scrubbedPath)
	if len(files) == 0 {
		c.restartScrub(c.Clock.Elapsed() + scrubInterval)
		return
	}
	c.isScrubbing = true
	c.scrubbedPath = files[len(files)-1].Path
	c.nextScrubAt = c.Clock.Elapsed() + time.Duration(float64(byteCount)/scrubBytesPerSecond*float64(time.Second))
	var err error
	c.workers.Checkpoint.Submit(func() { err = c.checkpoints.VerifyFiles(base, files) }, func() {
		c.isScrubbing = false
		damage, isDamaged := errors.AsType[*checkpoint.DamageError](err)
		switch {
		case err == nil || current != c.loader.storage:
		case !isDamaged:
			c.restartScrub(c.Clock.Elapsed() + urgentCheckpointInterval)
		case checkpoint.IsTable(damage.Path):
			c.loader.handleFailure(fmt.Errorf("verify %s: %w", base.Path, err))
		default:
			c.logger.Error("replacing a damaged checkpoint", "path", base.Path, "error", err)
			c.restartScrub(c.Clock.Elapsed() + scrubInterval)
			current.isBaseUsable = false
			c.isRequested = true
		}
	})
}

// selectScrubbedFiles returns the files of one task, which follow afterPath in base. base may be nil.
func selectScrubbedFiles(base *checkpoint.Checkpoint, afterPath string) (files []checkpoint.File, byteCount int64) {
	if base == nil || base.IsLegacy() {
		return nil, 0
	}
	first := slices.IndexFunc(base.Files, func(file checkpoint.File) bool { return file.Path > afterPath })
	for index := first; first >= 0 && index < len(base.Files) && byteCount < scrubTaskBytes; index++ {
		files = append(files, base.Files[index])
		byteCount += base.Files[index].Size
	}
	return files, byteCount
}
