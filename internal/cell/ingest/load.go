package ingest

import (
	"time"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// The limits keep the time from acknowledgement to verdict under a second, at any offered load.
const (
	// A backlog is bounded by maxBacklogAge of work at the recent speed, within these sizes. A burst that is admitted faster
	// than it is evaluated would otherwise close admission for so long that requests are refused, and retried out of order.
	initialBacklogBytes = 32 << 20
	maxBacklogBytes     = 128 << 20
	// maxBacklogAge adapts the limit to slow machines. It applies only above minBacklogBytes, so that the pause of an
	// election refuses nothing at ordinary load.
	maxBacklogAge   = 300 * time.Millisecond
	minBacklogBytes = 8 << 20
	// While all clusters together have crowdedBacklogBytes, minBacklogBytes is divided by crowdedDivisor.
	crowdedBacklogBytes = 32 << 20
	crowdedDivisor      = 32
	// RefillDuration is the remaining work at which a cluster with an old backlog is admitted again. If it waited until
	// the backlog was gone, its evaluation would be idle until the next entry had committed (journal/backlog-speed.md).
	RefillDuration = 200 * time.Millisecond
	// The limits above apply to each cluster, and thousands of clusters can be within them. So a node also bounds the
	// RunnableBytes of all, by what it has evaluated in the last RefillDuration, but at least minRunnableLimit. A cluster
	// counts with at most MaxRunnableBytes, so that a few with a long backlog leave room for the others.
	MaxRunnableBytes = 256 << 10
	minRunnableLimit = 4 << 20
	// maxLagBytes is the lag at which a node leaves the lead to its peers.
	maxLagBytes = 64 << 20
)

// Load is the unfinished work and the memory of one cluster on a node, or their sum over all clusters.
type Load struct {
	// BacklogBytes weighs the committed input that lacks a published result or a local evaluation, and LagBytes the
	// part that lacks only the latter.
	BacklogBytes, LagBytes int64
	// BacklogActions counts the actions of BacklogBytes.
	BacklogActions int64
	// LedgerBytes is the size of the ledger. WaitingBytes is the most that the actions in parts can add to it.
	LedgerBytes, WaitingBytes int64
	// QueuedBytes is cluster.Waiting.QueuedBytes. LongQueueCount counts the clusters in which it exceeds longQueueBytes.
	QueuedBytes, LongQueueCount int64
	// RunnableBytes weighs the input that waits only for a core, up to MaxRunnableBytes for each cluster.
	RunnableBytes int64
	// DenseRunnableBytes is the part of RunnableBytes in clusters with ClusterLoad.IsDense. It has a limit of its own.
	DenseRunnableBytes int64
	// EvaluatedBytes is about the weight that the node has evaluated in the last RefillDuration. Only the sum has it.
	EvaluatedBytes int64
	// FreeSpaceBytes is the free space in the ledgers that counts against their limit. Only the sum has it.
	FreeSpaceBytes int64
}

func (l Load) getRunnableLimit() int64 { return max(l.EvaluatedBytes, minRunnableLimit) }

// SetQueuedBytes sets QueuedBytes and LongQueueCount in the load of one cluster.
func (l *Load) SetQueuedBytes(queuedBytes int64) {
	l.QueuedBytes = queuedBytes
	l.LongQueueCount = 0
	if queuedBytes > longQueueBytes {
		l.LongQueueCount = 1
	}
}

// Replace updates a sum in which one term has changed from previous to current.
func (l *Load) Replace(previous, current Load) {
	l.BacklogBytes += current.BacklogBytes - previous.BacklogBytes
	l.BacklogActions += current.BacklogActions - previous.BacklogActions
	l.LagBytes += current.LagBytes - previous.LagBytes
	l.LedgerBytes += current.LedgerBytes - previous.LedgerBytes
	l.WaitingBytes += current.WaitingBytes - previous.WaitingBytes
	l.QueuedBytes += current.QueuedBytes - previous.QueuedBytes
	l.RunnableBytes += current.RunnableBytes - previous.RunnableBytes
	l.DenseRunnableBytes += current.DenseRunnableBytes - previous.DenseRunnableBytes
	l.LongQueueCount += current.LongQueueCount - previous.LongQueueCount
}

// IsLagging reports whether the node's evaluation is far behind what its peers have published.
func (l Load) IsLagging() bool { return l.LagBytes >= maxLagBytes }

// ClusterLoad is the load of one cluster.
type ClusterLoad struct {
	Load
	// IsDense says that the cluster's work is mostly alerts. Its input then holds back no cluster without IsDense.
	IsDense bool
	// Waiting has the parts of WaitingBytes.
	Waiting cluster.Waiting
	// BacklogAge is how long the oldest input of the backlog has waited.
	BacklogAge time.Duration
	// RefillBytes is about the part of the backlog that ends in RefillDuration, at the recent speed.
	RefillBytes int64
	// HighestVersion is the highest of HighestEpoch in the backlog.
	HighestEpoch   string
	HighestVersion int64
}

// measureQueue returns the bytes that the actions behind a gap can take on disk, before or after their evaluation.
func (l ClusterLoad) measureQueue() int64 { return max(l.QueuedBytes, l.Waiting.ActionBytes) }

// isFull reports whether the cluster's input must wait for admission, on a node whose clusters have total.
func (l ClusterLoad) isFull(total Load) bool {
	minBytes := int64(minBacklogBytes)
	if total.BacklogBytes >= crowdedBacklogBytes {
		minBytes /= crowdedDivisor
	}
	maxBytes := min(max(l.RefillBytes*maxBacklogAge.Milliseconds()/RefillDuration.Milliseconds(), initialBacklogBytes), maxBacklogBytes)
	return l.BacklogBytes >= maxBytes || l.BacklogBytes >= max(minBytes, l.RefillBytes) && l.BacklogAge > maxBacklogAge
}
