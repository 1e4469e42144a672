package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/raftlog/wal"
)

// A node cannot tell a bad sector from an outage of storage that its peers share. So it discards a log that gives EIO
// only if every other voter has an intact one. Until then it changes neither that log nor its restart proof.

// unreadableLogTimeout is how long the node waits for those voters before it fails.
const unreadableLogTimeout = 10 * time.Second

type unreadableLog struct {
	err error
	// intactAnswers has the last answer of each peer that has recovered and lacks no write, by name.
	intactAnswers map[string]answer
}

// openSubstituteLog lets the node probe its peers, although opening its log has failed with readErr.
func (s *Set) openSubstituteLog(readErr error) (err error) {
	s.logger.Error("the log is unreadable, and will be replaced if all other nodes have theirs", "error", readErr)
	s.unreadable = &unreadableLog{err: readErr, intactAnswers: map[string]answer{}}
	environment, options := s.environment, s.getLogOptions()
	environment.Disk, options.AfterSync = vfs.NewMem(), func(uint64) error { return nil }
	s.log, err = wal.Open(environment, options)
	return err
}

func (s *Set) tickUnreadableLog() {
	if s.unreadable != nil && s.tickCount >= s.countTicks(unreadableLogTimeout) {
		s.fail(fmt.Errorf("%w; the log is kept, because replacing it needs at least two other voters, all running with intact logs, "+
			"and only %q are", s.unreadable.err, slices.Sorted(maps.Keys(s.unreadable.intactAnswers))))
	}
}

// addUnreadableLogReport replaces the log once it is dispensable. The node then joins its cell as with an empty disk.
func (s *Set) addUnreadableLogReport(name string, received answer) {
	delete(s.unreadable.intactAnswers, name)
	if received.Cell == nil || !received.Report.IsRecovered || received.Report.HasLostWrites || len(received.Report.Groups) != len(s.groups) {
		return
	}
	s.unreadable.intactAnswers[name] = received
	if !s.isLogDispensable(received.Cell) {
		return
	}
	if err := s.replaceUnreadableLog(); err != nil {
		s.fail(fmt.Errorf("replace the unreadable log in %s: %w", s.options.Directory, errors.Join(err, s.unreadable.err)))
		return
	}
	s.unreadable = nil
	s.logger.Warn("discarded the unreadable log, which will be repaired from the peers")
}

// isLogDispensable reports whether the checkpoint is from expected, and the other voters of each of its groups are intact
// and a majority.
func (s *Set) isLogDispensable(expected *cell) bool {
	if _, err := expected.resolvePositions(s.checkpoint); err != nil {
		return false
	}
	for _, intact := range s.unreadable.intactAnswers {
		for _, group := range intact.Report.Groups {
			peerCount := 0
			for _, name := range group.Voters {
				if name == s.options.Name {
					continue
				}
				if other := s.unreadable.intactAnswers[name].Cell; other == nil || other.ID != expected.ID {
					return false
				}
				peerCount++
			}
			if 2*peerCount <= len(group.Voters) {
				return false
			}
		}
	}
	return true
}

// replaceUnreadableLog renames the directory first, so that a crash cannot leave a part of the log.
func (s *Set) replaceUnreadableLog() error {
	disk, discardedPath := s.environment.Disk, s.options.Directory+".discarded"
	if err := disk.RemoveAll(discardedPath); err != nil {
		return err
	}
	if err := disk.Rename(s.options.Directory, discardedPath); err != nil {
		return err
	}
	empty, err := wal.Open(s.environment, s.getLogOptions())
	if err != nil {
		return err
	}
	if err := platform.SyncPath(disk, disk.PathDir(s.options.Directory)); err != nil {
		return err
	}
	if err := disk.RemoveAll(discardedPath); err != nil {
		s.logger.Warn("cannot delete the discarded log", "path", discardedPath, "error", err)
	}
	s.log = empty
	if err := s.moveToCheckpoint(s.checkpoint); err != nil {
		return err
	}
	s.saveState()
	return nil
}
