package node

import (
	"maps"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// maxUncommittedBytes is more than a log can have above the commit index that it has synced.
const maxUncommittedBytes = 64 << 20

// loggedVersions finds the highest version of each epoch on the disk of a starting node, which may have called it checked
// before it stopped. The status lists these epochs until the node has caught up. A pipeline would not do: it can take
// seconds to load, needs a quorum if the control log has no committed entry, and reads no entry above the commit index
// on the disk, which does not rise without a quorum.
type loggedVersions struct {
	*environment
	versions map[string]int64
}

// start must precede the start of the log.
func (l *loggedVersions) start() {
	newest := l.checkpoints.Newest()
	for group, truncatedIndex := range l.listTruncatedIndexes() {
		if group == replica.ControlGroup {
			continue
		}
		l.log.ReadUncommitted(group, maxUncommittedBytes, func(entries []replica.Entry, _ error) { l.addEntries(entries) })
		coveredIndex := truncatedIndex
		if newest != nil && group < len(newest.Positions.Groups) {
			coveredIndex = max(coveredIndex, newest.Positions.Groups[group].Index)
		}
		l.readCommitted(group, coveredIndex+1, l.log.GetCommitIndex(group))
	}
}

// readCommitted ends early once a pipeline runs, since that reads the same entries.
func (l *loggedVersions) readCommitted(group int, first, last uint64) {
	if first > last || l.pipeline != nil {
		return
	}
	l.log.Read(group, first, last, historyReadBytes, func(entries []replica.Entry, err error) {
		l.addEntries(entries)
		if err == nil {
			l.readCommitted(group, first+uint64(len(entries)), last)
		}
	})
}

// addEntries leaves an entry that cannot be read or parsed to the pipeline.
func (l *loggedVersions) addEntries(entries []replica.Entry) {
	versions := map[string]int64{}
	for _, entry := range entries {
		if input, err := cluster.ParseInput(entry.Data); err == nil && !entry.IsMembership {
			for _, batch := range input.Batches {
				versions[batch.Cluster] = max(versions[batch.Cluster], batch.HighestVersion)
			}
		}
	}
	l.addVersions(versions)
}

func (l *loggedVersions) addVersions(versions map[string]int64) {
	for name, version := range versions {
		l.versions[name] = max(l.versions[name], version)
	}
	l.tracker.SetLoggedVersions(maps.Clone(l.versions))
}
