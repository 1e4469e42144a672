package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
)

const (
	// awaitedSpanTimeout is how long the pipeline waits for history that no peer delivers. A peer that is further on
	// may have deleted it, and only its checkpoint then gets this node past the read.
	awaitedSpanTimeout = 3 * time.Second
	// fetchWarningDelay exceeds the time after which this node deletes the digests that its peers have deleted.
	fetchWarningDelay = 5 * time.Minute
)

var errRepairing = fmt.Errorf("%w: it is still fetching older history from its peers", ErrUnavailable)

// historyFetch is the loader's state for the sealed entries that a peer's checkpoint came without.
type historyFetch struct {
	// fetch is set while there is a pipeline.
	fetch *checkpoint.Fetch
	// awaitingClusters are loaded again once the digests that they need are there, or lost.
	awaitingClusters []awaitingCluster
	// awaitedSince is the last time at which the pipeline waited for nothing, or got a part of what it waited for.
	awaitedSince time.Duration
	lastFilledAt time.Duration
}

type awaitingCluster struct {
	name string
	span kv.Span
}

// listStores starts with the digests, which evaluation needs far more often than publication needs old verdicts.
func listStores(source *pipeline.Pipeline) []checkpoint.Store {
	return []checkpoint.Store{
		{Name: blocksDirectoryName, Store: source.GetBlocks().GetKeyValues()},
		{Name: verdictsDirectoryName, Store: source.GetStore().GetKeyValues()},
	}
}

// findStore returns the live store with the directory name, or nil.
func (l *loader) findStore(name string) *kv.Store {
	if l.pipeline != nil {
		for _, store := range listStores(l.pipeline) {
			if store.Name == name {
				return store.Store
			}
		}
	}
	return nil
}

// startFetch must be called when a pipeline has been opened.
func (l *loader) startFetch() {
	l.historyFetch = historyFetch{awaitedSince: l.Clock.Elapsed(), lastFilledAt: l.Clock.Elapsed()}
	l.fetch = l.transfer.StartFetch(checkpoint.FetchOptions{
		Stores: listStores(l.pipeline), ListPeers: l.listFetchSources, ListAwaited: l.listAwaitedSpans, OnFilled: l.observeFill,
		IsOnlyMember: func() bool { return len(l.peers.members) == 1 && l.peers.members[0].Name == l.options.Name },
		CountPeers:   func() int { return len(l.peers.members) - 1 },
	})
	l.storage.isRepaired = l.fetch.IsComplete()
}

func (l *loader) stopFetch() {
	if l.fetch != nil {
		l.fetch.Stop()
	}
	l.historyFetch = historyFetch{}
}

// hasWholeHistory reports whether a pipeline runs whose stores lack nothing.
func (l *loader) hasWholeHistory() bool { return l.fetch != nil && l.fetch.IsComplete() }

// hasRemainingHistory reports whether a pipeline runs whose stores lack nothing that any node has.
func (l *loader) hasRemainingHistory() bool { return l.fetch != nil && l.fetch.IsExhausted() }

// isRepaired reports whether the node would have its whole history after a crash too.
func (l *loader) isRepaired() bool { return l.storage != nil && l.storage.isRepaired }

// listFetchSources puts the repaired peers first, and among them the followers, whose delays no client sees.
func (l *loader) listFetchSources() (names []string) {
	ranks := map[string]int{}
	for name, peer := range l.peers.listPeers() {
		names = append(names, name)
		if peer.Phase != api.PhaseServing || peer.IsDiskSlow {
			ranks[name] = 2
		} else if peer.IsLeader {
			ranks[name] = 1
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(ranks[a], ranks[b]) })
	return names
}

func (l *loader) listAwaitedSpans() (spans []checkpoint.StoreSpan) {
	if span, isWaiting := l.pipeline.GetAwaitedVerdicts(); isWaiting {
		spans = append(spans, checkpoint.StoreSpan{Store: verdictsDirectoryName, SealedSpan: kv.SealedSpan{Span: span}})
	}
	for _, awaiting := range l.awaitingClusters {
		spans = append(spans, checkpoint.StoreSpan{Store: blocksDirectoryName, SealedSpan: kv.SealedSpan{Span: awaiting.span}})
	}
	return spans
}

func (l *loader) observeFill(byteCount int, wasAwaited bool) {
	l.metrics.fetchedBytes.Add(float64(byteCount))
	l.lastFilledAt = l.Clock.Elapsed()
	if wasAwaited {
		l.awaitedSince = l.lastFilledAt
	}
	l.resumeAwaitingClusters()
}

// awaitDigests reports whether failure is a read of digests that are still missing. The cluster then waits for them.
func (l *loader) awaitDigests(failure pipeline.ClusterFailure) bool {
	notFetched, isNotFetched := errors.AsType[*kv.NotFetchedError](failure.Err)
	if isNotFetched {
		l.logger.Info("a cluster waits for its digests", "cluster", failure.Name)
		l.awaitingClusters = append(l.awaitingClusters, awaitingCluster{failure.Name, notFetched.Span})
	}
	return isNotFetched
}

func (l *loader) resumeAwaitingClusters() {
	blocks := l.findStore(blocksDirectoryName)
	l.awaitingClusters = slices.DeleteFunc(l.awaitingClusters, func(awaiting awaitingCluster) bool {
		err := blocks.CheckFetched(awaiting.span)
		canResume := err == nil || kv.IsLost(err)
		if canResume {
			l.failedClusters = append(l.failedClusters, awaiting.name)
		}
		return canResume
	})
	l.reloadFailedClusters()
}

// superviseFetch runs at each tick of a pipeline.
func (l *loader) superviseFetch() {
	// A store keeps its writes in memory while it is frozen, and the last free space is for the log.
	job := l.checkpointer.job
	l.fetch.SetPaused(job != nil && job.isCommitting || l.checkpointer.disk.isNearReserve())
	if len(l.listAwaitedSpans()) == 0 {
		l.awaitedSince = l.Clock.Elapsed()
	}
	l.resumeAwaitingClusters()
}

// isFetchStuck reports whether the pipeline waits in vain for history, while a peer needs it no more.
func (l *loader) isFetchStuck() bool {
	return l.fetch != nil && l.Clock.Elapsed()-l.awaitedSince > awaitedSpanTimeout && len(l.listAwaitedSpans()) > 0 &&
		l.peers.countPeers(func(peer *report) bool { return peer.Phase == api.PhaseServing }) > 0
}

// isHistoryUnavailable reports whether no peer has delivered any of the missing history for minutes.
func (l *loader) isHistoryUnavailable() bool {
	return l.fetch != nil && l.Clock.Elapsed()-l.lastFilledAt > fetchWarningDelay && !l.fetch.IsComplete()
}

func (n *Node) publishHistoryState() {
	n.hasWholeHistory.Store(n.loader.hasWholeHistory())
	n.isRepaired.Store(n.loader.isRepaired())
}

// getCaughtUpPhase returns the phase of a node that has caught up. It is safe for concurrent use.
func (n *Node) getCaughtUpPhase() api.Phase {
	if !n.isRepaired.Load() {
		return api.PhaseRepairing
	}
	return api.PhaseServing
}

// IsHistoryAtRisk reports whether the node lacks history of which a minority of the voters has the last copies. Whatever replaces
// the next disk as soon as the nodes are ready must then wait. Without a serving node to fetch from, waiting gains nothing.
func (n *Node) IsHistoryAtRisk() bool {
	health, voterCount, servingCount := n.GetHealth(), 0, 0
	for _, member := range health.Members {
		if member.Voter {
			voterCount++
		}
		if member.Voter && member.Phase == api.PhaseServing && !member.CutOff {
			servingCount++
		}
	}
	return health.Phase == api.PhaseRepairing && servingCount > 0 && 2*servingCount <= voterCount
}

// CheckHistory returns ErrUnavailable unless the node has all retained verdicts, alerts and digests. An operation
// that copies them calls it first, so that it fails before its reply has begun.
func (n *Node) CheckHistory() error {
	if !n.hasWholeHistory.Load() {
		return errRepairing
	}
	return nil
}
