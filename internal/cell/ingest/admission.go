package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// The reasons for refusing a request.
var (
	// ErrOverloaded reports a request that would exceed a bound on a queue, the memory or the disk. It may fit later.
	ErrOverloaded = errors.New("the node is overloaded")
	// ErrTooLarge reports a snapshot that no ledger within the limits can hold.
	ErrTooLarge = errors.New("the snapshot is too large")
	// ErrTooManyClusters reports a request that would add a cluster beyond Limits.ClusterCount.
	ErrTooManyClusters = errors.New("too many clusters")
	// ErrDeletedEpoch reports a request that would reuse the action IDs of a deleted cluster.
	ErrDeletedEpoch = errors.New("the epoch was deleted")
	// ErrOtherIdentity reports a source of another cluster that has the same name.
	ErrOtherIdentity = errors.New("the identity differs")
	// ErrNotAccepting reports a request that the cell accepts only after a move or an upgrade has ended.
	ErrNotAccepting = errors.New("the cell does not accept the actions at present")
)

// DiskLevel says how much of the disk reserve is left.
type DiskLevel int

// The disk levels.
const (
	DiskNormal DiskLevel = iota
	// DiskLow means that the reserve is in use. Only a request that fills a gap, and so frees the actions that wait
	// behind it, is accepted.
	DiskLow
	// DiskCritical means that half of the reserve is gone. The rest is for control entries and checkpoints.
	DiskCritical
)

// Limits is what a node can take at present.
type Limits struct {
	Disk DiskLevel
	// IsDiskNearReserve says that the free space is below twice the reserve.
	IsDiskNearReserve bool
	// ClusterCount bounds the number of clusters, epochs included. Each node applies it to its own requests, so
	// simultaneous requests to several nodes can each reach it.
	ClusterCount int
	// LedgerBytes bounds each ledger, and TotalLedgerBytes their sum.
	LedgerBytes, TotalLedgerBytes int64
	// IncidentBytes is the part of TotalLedgerBytes that incidents take, and CopyBytes that of the ledgers that queries have copied.
	IncidentBytes, CopyBytes int64
	// HasOwnRules says that each object of a snapshot can get a result of own rules, which is about as large as it is.
	HasOwnRules bool
}

// Cell is a node's knowledge of its cell.
type Cell interface {
	// IsStateLoaded is false while the node replaces its state. It then knows neither the limits nor the load.
	IsStateLoaded() bool
	GetLimits() Limits
	GetLoad() Load
	GetClusterLoad(name string) ClusterLoad
	// FindChain returns the published state of an epoch, and whether the epoch has any committed input.
	FindChain(epoch string) (cluster.ChainState, bool)
	CountEpochs() int
	CountClusterEpochs(name string) int
	// GetIdentity returns the identity of the cluster name, or "".
	GetIdentity(name string) string
	IsFenced(name string) bool
	// GetDeletedEpoch returns the highest epoch number of the cluster name that was deleted, or 0.
	GetDeletedEpoch(name string) int
	// GetFeatureVersion returns the version that is active in the log of the cluster name.
	GetFeatureVersion(name string) uint64
}

// checkRequest returns the reason why request must be refused. An overload that only some of its clusters meet excludes
// these from it instead.
func (i *Ingester) checkRequest(request *Request) error {
	if err := cmp.Or(i.CheckCapacity(), i.CheckDeletions(request)); err != nil {
		return err
	}
	limits, total, now := i.cell.GetLimits(), i.cell.GetLoad(), i.options.Platform.Clock.Elapsed()
	addedEpochCounts := map[string]int{}
	epochCount, pendingCount := i.cell.CountEpochs(), -1
	fillsAnyGap := false
	var addedBytes int64
	for _, s := range request.shares {
		if err := i.checkIdentity(s); err != nil {
			return err
		}
		chain, isKnown := i.cell.FindChain(s.epoch)
		s.queue, s.isNewEpoch = i.queues[s.name], !isKnown
		if !isKnown && i.newEpochs[s.epoch] == 0 {
			epochCount++
			// Counting for each of thousands of new clusters would stop the loop for seconds.
			if pendingCount < 0 && epochCount+len(i.newEpochs) > limits.ClusterCount {
				pendingCount = i.countUnknownEpochs(maps.Keys(i.newEpochs))
			}
			if epochCount+max(pendingCount, 0) > limits.ClusterCount {
				return fmt.Errorf("%w: cluster %s would exceed the cell's limit of %d, epochs included (--max-clusters)",
					ErrTooManyClusters, s.epoch, limits.ClusterCount)
			}
			addedEpochCounts[s.name]++
			ownCount := i.cell.CountClusterEpochs(s.name) + i.countUnknownEpochs(slices.Values(i.newEpochNames[s.name])) + addedEpochCounts[s.name]
			if maxCount := limits.getMaxEpochCount(); ownCount > maxCount {
				return fmt.Errorf("%w: cluster %s would have more than %d epochs; delete it, or raise --max-clusters", ErrTooManyClusters, s.name, maxCount)
			}
		}
		if i.cell.IsFenced(s.name) {
			return fmt.Errorf("%w: cluster %s is moving or has moved to another cell", ErrNotAccepting, s.name)
		}
		if active := i.cell.GetFeatureVersion(s.name); s.featureVersion > active {
			return fmt.Errorf("%w: an action of cluster %s needs feature version %d, and %d is active until every node is upgraded",
				ErrNotAccepting, s.epoch, s.featureVersion, active)
		}
		fillsGap := s.fillsGap(chain)
		err := i.checkQueue(s, now)
		if err == nil {
			err = i.checkMemory(s, total, limits, fillsGap, addedBytes)
		}
		if err == nil && limits.IsDiskNearReserve && chain.Gap && !fillsGap && len(s.runs) > 0 && i.cell.GetClusterLoad(s.name).measureQueue() > maxSmallGrowthBytes {
			err = fmt.Errorf("%w: free disk space is near the reserve, so no further action may wait behind the gap of cluster %s", ErrOverloaded, s.epoch)
		}
		if errors.Is(err, ErrOverloaded) {
			request.refuseCluster(s, err)
			continue
		}
		if err != nil {
			return err
		}
		fillsAnyGap = fillsAnyGap || fillsGap
		addedBytes += s.growthBytes + s.snapshotBytes
	}
	if request.isWhollyRefused() {
		return request.describeRefusal()
	}
	if limits.Disk == DiskCritical || limits.Disk == DiskLow && !fillsAnyGap {
		return fmt.Errorf("%w: free disk space is below the reserve", ErrOverloaded)
	}
	return nil
}

// CheckDeletions returns ErrDeletedEpoch if the node knows that an epoch of request was deleted.
func (i *Ingester) CheckDeletions(request *Request) error {
	for _, s := range request.shares {
		if deleted := i.cell.GetDeletedEpoch(s.name); s.epochNumber <= deleted {
			return fmt.Errorf("%w: the action IDs of cluster %s cannot be used again; send to %s@%d", ErrDeletedEpoch, s.epoch, s.name, deleted+1)
		}
	}
	return nil
}

func (i *Ingester) checkIdentity(s *share) error {
	for _, identity := range s.identities {
		if expected := cmp.Or(i.cell.GetIdentity(s.name), s.identities[0]); identity != expected {
			return fmt.Errorf("%w: cluster %s has the identity %q, not %q; use another name, or delete the cluster if this one replaces it",
				ErrOtherIdentity, s.name, expected, identity)
		}
	}
	return nil
}

// getMaxEpochCount bounds the epochs of one name, so that its source cannot use up ClusterCount.
func (l Limits) getMaxEpochCount() int { return max(l.ClusterCount/16, 64) }

// countUnknownEpochs counts those of epochs that only uncommitted requests name.
func (i *Ingester) countUnknownEpochs(epochs iter.Seq[string]) (count int) {
	for epoch := range epochs {
		if _, isKnown := i.cell.FindChain(epoch); !isKnown {
			count++
		}
	}
	return count
}
