package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const (
	// firstReportTimeout is how long a starting node waits to learn how far it is behind.
	firstReportTimeout = 500 * time.Millisecond
	// allReportsTimeout is how long it waits for the other peers too, so that it can choose a follower.
	allReportsTimeout = 5 * tickInterval / 2
	// replayActionsPerSecond estimates the speed of replay on a few cores (journal/catch-up.md).
	replayActionsPerSecond = 500_000
	// maxLogHoldDuration bounds the logs that the peers keep for a node that cannot catch up.
	maxLogHoldDuration = 15 * time.Minute
)

// catchUp is the loader's state for copying a peer's checkpoint.
type catchUp struct {
	isDownloading bool
	// lastSource is the peer of the last download of the process, or "".
	lastSource string
	// downloaded is a peer's checkpoint that waits to replace the local ones.
	downloaded     *checkpoint.Checkpoint
	lastFailedPeer string
	// isDownloadOptional says that the last download only saves time, since the local logs could be replayed instead.
	isDownloadOptional bool
	// loggedActionCount estimates the cell's actions up to the end of the local logs, as they were when the process started.
	loggedActionCount int64
	// logHoldEndsAt is 0 except from the first download of a catch-up until its end.
	logHoldEndsAt time.Duration
}

// updateLogHold reports whether the peers should keep their logs. The leader's would otherwise pass the checkpoint
// during a long copy, and the node would start again.
func (l *loader) updateLogHold(isCaughtUp bool) (isHeld bool) {
	if isCaughtUp && l.isStable() {
		l.logHoldEndsAt = 0
	}
	return l.Clock.Elapsed() < l.logHoldEndsAt
}

// expectsDownload reports whether loading the local checkpoint, which cannot be interrupted, is likely to be wasted.
func (l *loader) expectsDownload(memberCount int) bool {
	return memberCount != 1 && l.awaitsReports() || l.isDownloading && l.lastFailedPeer == ""
}

func (l *loader) awaitsReports() bool {
	source, _ := l.selectSource()
	elapsed, reportCount := l.Clock.Elapsed()-l.startedAt, l.peers.countPeers(func(*report) bool { return true })
	return source == "" && elapsed < firstReportTimeout || reportCount < len(l.peers.members)-1 && elapsed < allReportsTimeout
}

// selectSource returns the peer with the newest checkpoint, or "". A peer that has just failed comes last, after
// one with a slow disk.
func (l *loader) selectSource() (source string, sourceReport report) {
	rank := func(name string) int {
		switch {
		case name == l.lastFailedPeer:
			return 2
		case l.peers.getReport(name).IsDiskSlow:
			return 1
		default:
			return 0
		}
	}
	for name, peer := range l.peers.listPeers() {
		isBetter := source == "" || rank(name) < rank(source) ||
			rank(name) == rank(source) && peer.Checkpoint.ControlIndex > sourceReport.Checkpoint.ControlIndex
		if isBetter && peer.Phase != api.PhaseRebuilding && peer.Phase != api.PhaseRecovering {
			source, sourceReport = name, *peer
		}
	}
	return source, sourceReport
}

// logPosition is a checkpoint's volume, and the index of each group up to which that measures the logs.
type logPosition struct {
	volume  checkpoint.Volume
	indexes []uint64
}

// readLogPosition returns the zero value if source is nil or unusable. The loader reports why.
func (e *environment) readLogPosition(source *checkpoint.Checkpoint) logPosition {
	if source == nil || source.IsLegacy() {
		return logPosition{}
	}
	saved, err := e.readSavedState(source)
	if err != nil {
		return logPosition{}
	}
	position := logPosition{source.Volume, []uint64{saved.Control.Index}}
	for _, state := range saved.Logs {
		position.indexes = append(position.indexes, state.Index)
	}
	return position
}

// estimateLoggedActions takes the actions after position to be as large as those before it.
func (l *loader) estimateLoggedActions(position logPosition) int64 {
	logBytes := position.volume.LogBytes
	for group, index := range position.indexes {
		logBytes += l.log.CountBytesAfter(group, index)
	}
	return int64(float64(position.volume.ActionCount) * float64(logBytes) / float64(max(position.volume.LogBytes, 1)))
}

// isDownloadFaster reports whether a peer's checkpoint is so far ahead that copying it beats replaying the logs. What the local
// logs had at the start is no lag: any restart replays that much, at no cost to the peers (journal/faults-at-full-load.md).
func (l *loader) isDownloadFaster() bool {
	var localActions int64
	if l.pipeline != nil {
		localActions = l.pipeline.GetVolume().ActionCount - l.pipeline.GetLoad().BacklogActions
	} else if newest := l.checkpoints.Newest(); newest != nil {
		localActions = newest.Volume.ActionCount
	}
	_, peer := l.selectSource()
	replayedDuringDownload := peer.Checkpoint.Bytes * replayActionsPerSecond / l.options.CatchUpBytesPerSecond
	// A peer's files stay behind its input while this node is the one that must confirm their steps.
	return peer.Checkpoint.ActionCount-max(localActions, l.loggedActionCount) > l.options.MaxReplayActions+replayedDuringDownload &&
		peer.Checkpoint.StepCount > l.countLocalSteps()
}

// isHistoryReplicated reports whether enough peers for a majority have the whole history, and copy no checkpoint
// themselves. Installing a peer's checkpoint drops the local history since the last local checkpoint until it is
// fetched again, so a node that can replay its logs does that unless this holds.
func (l *loader) isHistoryReplicated() bool {
	voterCount := 0
	for _, member := range l.peers.members {
		if !member.IsLearner {
			voterCount++
		}
	}
	return l.peers.countPeers(func(peer *report) bool { return peer.Phase == api.PhaseServing && !peer.NeedsLogs }) > voterCount/2
}

// requestOptionalDownload is requestDownload for a node that could replay its logs instead.
func (l *loader) requestOptionalDownload() {
	if !l.isDownloading && l.downloaded == nil {
		l.requestDownload("")
		l.isDownloadOptional = true
	}
}

// countLocalSteps returns the sum of the steps of all clusters, in the pipeline or else in the newest checkpoint.
func (l *loader) countLocalSteps() (count uint64) {
	if l.pipeline != nil {
		for _, info := range l.pipeline.ListClusters() {
			count += info.Position.Step
		}
	} else if newest := l.checkpoints.Newest(); newest != nil {
		count = newest.CountSteps()
	}
	return count
}

// requestDownload starts to copy the best peer's checkpoint, or that of fallbackPeer if no peer has reported. Without
// a report it cannot ask for a recent checkpoint, so a starting node leaves that to the next call.
func (l *loader) requestDownload(fallbackPeer string) {
	l.isDownloadOptional = false
	if l.awaitsReports() {
		return
	}
	source, sourceReport := l.selectSource()
	source = cmp.Or(source, fallbackPeer)
	if source == "" || l.isDownloading || l.downloaded != nil || l.Clock.Elapsed() < l.retryAt {
		return
	}
	// A follower's delays reach no client. But its files may be older, so only the first attempt prefers one.
	if sources := l.listFetchSources(); l.lastSource == "" && len(sources) > 0 && l.peers.getReport(sources[0]).Phase == api.PhaseServing {
		source = sources[0]
		sourceReport = l.peers.getReport(source)
	}
	l.lastSource = source
	minimumIndexes := l.listTruncatedIndexes()
	if l.lastFailedPeer == "" {
		// The peer writes a new checkpoint faster than this node replays the logs since its last one. After a failure
		// any checkpoint will do, because the peers may be unable to write.
		minimumIndexes[replica.ControlGroup] = max(minimumIndexes[replica.ControlGroup], sourceReport.AppliedIndex)
	}
	l.isDownloading = true
	startedAt := l.Clock.Elapsed()
	l.logHoldEndsAt = cmp.Or(l.logHoldEndsAt, startedAt+maxLogHoldDuration)
	l.preloaded = preloadedClusters{}
	options := checkpoint.DownloadOptions{Peer: source, MinimumIndexes: minimumIndexes, OnClusterFile: l.preloadCluster}
	options.Done = func(downloaded *checkpoint.Checkpoint, err error) {
		l.isDownloading = false
		l.downloaded = downloaded
		l.lastFailedPeer = ""
		if err != nil {
			l.preloaded = nil
			l.lastFailedPeer = source
			l.retryAt = l.Clock.Elapsed() + reloadDelay
			l.logger.Warn("cannot download a checkpoint", "peer", source, "error", err)
			return
		}
		l.metrics.checkpointDownloads.Inc()
		l.logger.Info("downloaded a checkpoint", "peer", source, "bytes", downloaded.CountCopiedBytes(), "duration", l.Clock.Elapsed()-startedAt)
	}
	l.transfer.Download(options)
}

// hasOvertaken reports whether replay has got as far as downloaded. Installing it would then only interrupt the node.
func (l *loader) hasOvertaken(downloaded *checkpoint.Checkpoint) bool {
	if l.pipeline == nil || l.pipeline.GetLoad().IsLagging() || len(l.listAwaitedSpans()) > 0 {
		return false
	}
	for group, index := range l.listPipelineIndexes() {
		// A pipeline from a peer's checkpoint can be ahead of the local log, which may need downloaded to go on.
		if min(index, l.log.GetCommitIndex(group)) < downloaded.Positions.Groups[group].Index {
			return false
		}
	}
	return true
}

func (l *loader) discardDownloaded(reason string) {
	discarded := l.downloaded
	l.preloaded = nil
	l.downloaded = nil
	// The leader's log may start beyond that peer's checkpoints, and Raft then asks again.
	l.lastFailedPeer = l.lastSource
	l.logger.Info("discarding a peer's checkpoint", "reason", reason)
	l.checkpoints.Unlist(discarded)
	l.workers.Checkpoint.Submit(func() {
		if err := l.checkpoints.Delete(discarded); err != nil {
			l.logger.Warn("cannot delete a peer's checkpoint", "error", err)
		}
	}, nil)
}

func (l *loader) installDownloaded() {
	installed, preloaded := l.downloaded, l.preloaded
	l.preloaded = nil
	l.closePipeline(func() error {
		return l.checkpoints.Prune(slices.DeleteFunc(l.checkpoints.List(), func(c *checkpoint.Checkpoint) bool { return c == installed }))
	}, func() {
		l.downloaded = nil
		if l.checkpoints.Newest() != installed {
			return // rebuildFromPeer has deleted it, and the logs must not move to a checkpoint that is gone.
		}
		l.rebuildReason = nil
		if err := l.log.Reset(installed.Positions); err != nil {
			l.options.OnFailure(fmt.Errorf("install a peer's checkpoint: %w", err))
			return
		}
		l.open(installed, installed.IsLegacy(), preloaded) // The download has verified it.
	})
}
