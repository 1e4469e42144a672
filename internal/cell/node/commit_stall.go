package node

import "time"

// commitStallTimeout is how long a log may have uncommitted entries, and commit none, before the node counts as having no
// quorum. A ReadIndex needs no write, and so still succeeds while the disks of a majority hang.
const commitStallTimeout = 10 * time.Second

// commitStalls times the wait of the logs for their next commit. They share one disk, so a commit in any of them ends it.
type commitStalls struct {
	commitIndexes map[int]uint64
	// startTimes holds the monotonic time since which each log has had uncommitted entries.
	startTimes map[int]time.Duration
}

// recordIndexes takes the commit index of the quorum of group and the last index of this node, and reports whether any
// log has waited for commitStallTimeout.
func (s *commitStalls) recordIndexes(group int, commitIndex, lastIndex uint64, now time.Duration) bool {
	if s.commitIndexes == nil {
		s.commitIndexes, s.startTimes = map[int]uint64{}, map[int]time.Duration{}
	}
	if commitIndex != s.commitIndexes[group] {
		s.commitIndexes[group] = commitIndex
		clear(s.startTimes)
	}
	if _, isWaiting := s.startTimes[group]; lastIndex <= commitIndex {
		delete(s.startTimes, group)
	} else if !isWaiting {
		s.startTimes[group] = now
	}
	for _, startTime := range s.startTimes {
		if now-startTime >= commitStallTimeout {
			return true
		}
	}
	return false
}
