package node

import (
	"context"
	"maps"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/status"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// maxUncommittedBytes is more than a log can have above the commit index that it has synced.
const maxUncommittedBytes = 64 << 20

// loggedVersions finds the highest version of each epoch on the disk of a starting node, which may have called it checked
// before it stopped. The status lists these epochs until the pipeline has read their entries. A pipeline alone would not
// do: it can take seconds to load, needs a quorum if the control log has no committed entry, and reads no entry above the
// commit index on the disk, which does not rise without a quorum.
type loggedVersions struct {
	*environment
	versions map[string]status.LoggedVersion
	// ownerships follows the committed changes of each cluster, by its name without an epoch suffix.
	ownerships map[string]cluster.Ownership
	// uncommitted waits, by group, until the committed entries are read.
	uncommitted  map[int][]replica.Entry
	pendingCount int
	// finished is closed when pendingCount, the number of running reads, has returned to 0.
	finished chan struct{}
}

func newLoggedVersions(shared *environment) loggedVersions {
	return loggedVersions{
		environment: shared, versions: map[string]status.LoggedVersion{}, ownerships: map[string]cluster.Ownership{},
		uncommitted: map[int][]replica.Entry{}, finished: make(chan struct{}),
	}
}

// WaitForLoggedVersions returns once Status includes the versions on the node's disk, or ctx has ended.
func (n *Node) WaitForLoggedVersions(ctx context.Context) {
	select {
	case <-n.logged.finished:
	case <-ctx.Done():
	}
}

// start must precede the start of the log.
func (l *loggedVersions) start() {
	newest := l.checkpoints.Newest()
	for group := replica.ControlGroup + 1; group < l.countGroups(); group++ {
		l.pendingCount++
		l.log.ReadUncommitted(group, maxUncommittedBytes, func(entries []replica.Entry, _ error) {
			l.uncommitted[group] = entries
			l.finishRead()
		})
		var coveredIndex uint64
		if newest != nil && group < len(newest.Positions.Groups) {
			coveredIndex = newest.Positions.Groups[group].Index
		}
		l.readCommitted(group, coveredIndex+1, l.log.GetCommitIndex(group))
	}
}

// readCommitted ends early once a pipeline has read the same entries.
func (l *loggedVersions) readCommitted(group int, first, last uint64) {
	first = max(first, l.listTruncatedIndexes()[group]+1)
	if first > last || l.tracker.IsApplied(group, last) {
		return
	}
	l.pendingCount++
	l.log.Read(group, first, last, historyReadBytes, func(entries []replica.Entry, err error) {
		l.addEntries(group, entries, true)
		if err == nil {
			l.readCommitted(group, first+uint64(len(entries)), last)
		}
		l.finishRead()
	})
}

func (l *loggedVersions) finishRead() {
	if l.pendingCount--; l.pendingCount == 0 {
		for group, entries := range l.uncommitted {
			l.addEntries(group, entries, false)
		}
		l.uncommitted = nil
		l.publishVersions()
		close(l.finished)
	}
}

// addEntries leaves an entry that cannot be read or parsed to the pipeline.
func (l *loggedVersions) addEntries(group int, entries []replica.Entry, areCommitted bool) {
	for _, entry := range entries {
		if input, err := cluster.ParseInput(entry.Data); err == nil && !entry.IsMembership {
			for _, batch := range input.Batches {
				l.addVersion(batch.Cluster, batch.HighestVersion, group, entry.Index)
			}
			if input.Lifecycle != nil && areCommitted {
				l.applyLifecycle(*input.Lifecycle)
			}
		}
	}
}

func (l *loggedVersions) applyLifecycle(change cluster.Lifecycle) {
	ownership := l.ownerships[change.Name]
	if ownership.Apply(change) && change.Kind == cluster.Delete {
		for epoch, logged := range l.versions {
			if name, _ := action.SplitEpoch(epoch); name == change.Name {
				logged.IsDeleted = true
				l.versions[epoch] = logged
			}
		}
	}
	l.ownerships[change.Name] = ownership
}

func (l *loggedVersions) addHeader(listed checkpoint.Cluster, header cluster.Header) {
	l.ownerships[header.Name] = cluster.Ownership{Generation: header.Generation, IsFenced: header.IsFenced}
	for name, end := range header.ChainEnds {
		// The index 0 would count as read before there is a pipeline.
		l.addVersion(name, max(end, header.HighestVersions[name]), listed.Group, max(listed.CoveredIndex, 1))
	}
}

func (l *loggedVersions) addVersion(epoch string, version int64, group int, index uint64) {
	known := l.versions[epoch]
	l.versions[epoch] = status.LoggedVersion{Version: max(known.Version, version), Group: group, Index: max(known.Index, index), IsDeleted: known.IsDeleted}
}

func (l *loggedVersions) publishVersions() { l.tracker.SetLoggedVersions(maps.Clone(l.versions)) }
