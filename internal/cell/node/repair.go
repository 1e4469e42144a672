package node

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
)

// storeCheckInterval is how often the live stores are asked whether a query or a background task has found an error.
const storeCheckInterval = 500 * time.Millisecond

// repair is the loader's state for a pipeline that runs.
type repair struct {
	// failedClusters wait to be loaded again.
	failedClusters []string
	checkWorker    platform.Worker
	isChecking     bool
	nextCheckAt    time.Duration
}

// reloadCluster continues one cluster from its file, while the others go on. If that has not helped, the file holds
// the wrong state, and only a peer has the right one.
func (l *loader) reloadCluster(failure pipeline.ClusterFailure) {
	switch {
	case l.pipeline == nil, l.awaitDigests(failure):
	case errors.Is(failure.Err, codec.ErrUnsupportedFormat), failure.Count > 1 && !failure.IsDiverged:
		l.handleFailure(fmt.Errorf("cluster %s: %w", failure.Name, failure.Err))
	case failure.Count > 1:
		l.rebuildFromPeer(fmt.Errorf("cluster %s: %w", failure.Name, failure.Err))
	default:
		l.logger.Error("reloading a cluster", "cluster", failure.Name, "error", failure.Err)
		l.failedClusters = append(l.failedClusters, failure.Name)
		l.reloadFailedClusters()
	}
}

func (l *loader) repairPipeline() {
	l.probe.Poll() // An export needs the answer.
	l.checkStores()
	l.superviseFetch()
}

func (l *loader) reloadFailedClusters() {
	if job := l.checkpointer.job; job != nil && job.isCommitting {
		return
	}
	for len(l.failedClusters) > 0 {
		name := l.failedClusters[0]
		l.failedClusters = l.failedClusters[1:]
		info, _ := l.pipeline.FindCluster(name)
		switch listed, hasFile := l.storage.findBaseFile(name); {
		case hasFile:
			l.reloadFromFile(listed)
		case info.Origin != nil && !l.storage.hasSaved(name):
			l.pipeline.ReplaceCluster(name, nil)
		default:
			l.handleFailure(fmt.Errorf("cluster %s has no file from which to reload it", name))
		}
	}
}

// reloadFromFile uses the checkpoint worker, so that the file is not deleted and the block store not closed meanwhile.
func (l *loader) reloadFromFile(listed checkpoint.Cluster) {
	target, source, options := l.pipeline, l.storage.base, l.pipeline.GetClusterOptions()
	var loaded pipeline.LoadedCluster
	var err error
	l.workers.Checkpoint.Submit(func() { loaded, err = l.loadCluster(source, listed, options) }, func() {
		switch {
		case l.pipeline != target:
		case err != nil:
			l.handleFailure(fmt.Errorf("reload cluster %s: %w", listed.Name, err))
		default:
			target.ReplaceCluster(listed.Name, &loaded)
		}
	})
}

// checkStores runs off the loop, because a store's lock is held during disk I/O.
func (l *loader) checkStores() {
	if l.isChecking || l.Clock.Elapsed() < l.nextCheckAt {
		return
	}
	l.isChecking = true
	l.nextCheckAt = l.Clock.Elapsed() + storeCheckInterval
	target, verdicts, blocks := l.pipeline, l.pipeline.GetStore(), l.pipeline.GetBlocks()
	var err error
	l.checkWorker.Submit(func() { err = cmp.Or(verdicts.Err(), blocks.Err()) }, func() {
		l.isChecking = false
		if err != nil && l.pipeline == target {
			l.handleFailure(err)
		}
	})
}

// rebuildFromPeer discards a running pipeline that has diverged. It deletes the checkpoints too, so that a restart
// cannot bring that state back.
func (l *loader) rebuildFromPeer(reason error) {
	l.logger.Error("rebuilding the state from a peer", "reason", reason)
	l.rebuildReason = reason
	l.closePipeline(func() error { return l.checkpoints.Prune(l.checkpoints.List()) }, func() {})
}
