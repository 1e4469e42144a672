package ingest

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

const (
	// Only a block of one action exceeds maxBlockBytes, which counts bytes before compression.
	maxBlockActions = 2048
	maxBlockBytes   = 1 << 20
	// actionWeight is about the memory of a decoded action beyond its size in a block.
	actionWeight = 200
)

// WeighBlock returns about the memory of a decoded block, which the time to evaluate it follows.
func WeighBlock(block []byte) int64 {
	actionCount, byteCount := action.MeasureBlock(block)
	return int64(byteCount + actionCount*actionWeight)
}

// Request is a list of valid actions that are acknowledged together. It can be submitted once.
type Request struct {
	shares      []*share
	actionCount int

	remainingBatches int
	done             func(error) // nil once it has been called
	// refusal is the overload of the first of the refusedCount shares with isRefused.
	refusal      error
	refusedCount int
}

// share is the part of a request that belongs to one epoch.
type share struct {
	// epoch has the epoch suffix, and name does not.
	epoch, name string
	epochNumber int
	// identities has up to two different results of Action.GetIdentity.
	identities []string
	batches    []cluster.Batch
	// snapshotBatches is committed after the request's other batches, so that a snapshot cannot overtake an action of
	// its own request.
	snapshotBatches []cluster.Batch
	// growthBytes is the most that the actions can add to a ledger, and snapshotBytes that of the snapshot parts.
	growthBytes, snapshotBytes int64
	featureVersion             uint64
	runs                       []run
	// netAdditionCount is the number of whole actions that can add to a ledger, less that of the others.
	netAdditionCount int
	// transactionVersions has the version of each part of a transaction.
	transactionVersions []int64
	hasHeartbeat        bool
	// bitmapBytes has, by version, the memory that marks the received parts of an action, where that exceeds actionWeight.
	bitmapBytes map[int64]int64
	// highestVersion outlasts the batches.
	highestVersion int64

	// sibling links the shares of one name in a ring. It is nil if there is no other.
	sibling *share
	// queue is that of name. It is nil for a share that was refused on arrival.
	queue                 *clusterQueue
	isNewEpoch, isRefused bool
}

// run is a snapshot part, or consecutive actions of which each follows the one before.
type run struct {
	prevVersion, lastVersion int64
	isSnapshot               bool
}

// NewRequest encodes actions, and keeps no reference to them. It belongs on the goroutine that has parsed them, whose
// CPU cache still holds them.
func NewRequest(actions []action.Action) *Request {
	buffer := pointerBuffers.Get().(*[]*action.Action)
	pointers := slices.Grow((*buffer)[:0], len(actions))
	hasOneEpoch := true
	for index := range actions {
		pointers = append(pointers, &actions[index])
		hasOneEpoch = hasOneEpoch && actions[index].Cluster == actions[0].Cluster
	}
	request := &Request{actionCount: len(actions)}
	if hasOneEpoch && len(actions) > 0 {
		request.shares = []*share{encodeShare(pointers)}
	} else {
		for _, selected := range groupByEpoch(pointers) {
			request.shares = append(request.shares, encodeShare(selected))
		}
	}
	slices.SortStableFunc(request.shares, func(a, b *share) int { return cmp.Compare(a.epochNumber, b.epochNumber) })
	linkSiblings(request.shares)
	clear(pointers)
	*buffer = pointers
	pointerBuffers.Put(buffer)
	return request
}

var pointerBuffers = sync.Pool{New: func() any { return new([]*action.Action) }}

// groupByEpoch keeps the order of the actions of each epoch, and that of the epochs' first actions.
func groupByEpoch(actions []*action.Action) (epochs [][]*action.Action) {
	epochIndexes := map[string]int{}
	epochIndex := 0
	for index, added := range actions {
		if index == 0 || added.Cluster != actions[index-1].Cluster {
			var found bool
			epochIndex, found = epochIndexes[added.Cluster]
			if !found {
				epochIndex = len(epochs)
				epochIndexes[added.Cluster] = epochIndex
				epochs = append(epochs, nil)
			}
		}
		epochs[epochIndex] = append(epochs[epochIndex], added)
	}
	return epochs
}

// encodeShare reorders actions, which have one epoch.
func encodeShare(actions []*action.Action) *share {
	s := &share{epoch: strings.Clone(actions[0].Cluster)}
	s.name, s.epochNumber = action.SplitEpoch(s.epoch)
	var snapshotParts []*action.Action
	var parts partGrowth
	for _, described := range actions {
		s.describeAction(described, &parts)
		if described.IsSnapshot() {
			snapshotParts = append(snapshotParts, described)
		}
	}
	s.growthBytes += parts.transactions.CountBytes()
	s.snapshotBytes = parts.snapshots.CountBytes()
	if len(snapshotParts) > 0 {
		actions = slices.DeleteFunc(actions, (*action.Action).IsSnapshot)
	}
	s.batches = appendBatches(nil, s.epoch, actions, maxBlockActions)
	s.snapshotBatches = appendBatches(nil, s.epoch, snapshotParts, 1)
	for _, batch := range slices.Concat(s.batches, s.snapshotBatches) {
		s.highestVersion = max(s.highestVersion, batch.HighestVersion)
		if action.HasFormat5Fields(batch.Block) {
			s.featureVersion = max(s.featureVersion, uint64(feature.BlockFormat5))
		}
		if action.HasFormat6Fields(batch.Block) {
			s.featureVersion = max(s.featureVersion, uint64(feature.BlockFormat6))
		}
	}
	return s
}

// partGrowth sums the parts of a share.
type partGrowth struct{ snapshots, transactions ledger.Growth }

func (s *share) describeAction(described *action.Action, parts *partGrowth) {
	if identity := described.GetIdentity(); identity != "" && len(s.identities) < 2 && !slices.Contains(s.identities, identity) {
		s.identities = append(s.identities, strings.Clone(identity))
	}
	if described.IsHeartbeat() {
		s.hasHeartbeat = true
		return
	}
	s.featureVersion = max(s.featureVersion, findFeatureVersion(described))
	isSnapshot := described.IsSnapshot()
	_, partCount := described.GetPart()
	if bitmapBytes := int64(partCount / 8); bitmapBytes > actionWeight {
		if s.bitmapBytes == nil {
			s.bitmapBytes = map[int64]int64{}
		}
		s.growthBytes += max(bitmapBytes-s.bitmapBytes[described.Version], 0)
		s.bitmapBytes[described.Version] = max(bitmapBytes, s.bitmapBytes[described.Version])
	}
	switch {
	case isSnapshot:
		parts.snapshots.AddPart(described)
	case partCount > 1:
		parts.transactions.AddPart(described)
		s.transactionVersions = append(s.transactionVersions, described.Version)
	default:
		if growthBytes := ledger.EstimateGrowth(described); growthBytes > 0 {
			s.growthBytes += growthBytes
			s.netAdditionCount++
		} else {
			s.netAdditionCount--
		}
	}
	if last := len(s.runs) - 1; last >= 0 && !isSnapshot && !s.runs[last].isSnapshot && s.runs[last].lastVersion == described.PrevVersion {
		s.runs[last].lastVersion = described.Version
		return
	}
	s.runs = append(s.runs, run{described.PrevVersion, described.Version, isSnapshot})
}

func appendBatches(batches []cluster.Batch, epoch string, actions []*action.Action, maxActions int) []cluster.Batch {
	for chunk := range slices.Chunk(actions, maxActions) {
		batch := cluster.NewBatch(epoch, chunk)
		if _, size := action.MeasureBlock(batch.Block); size > maxBlockBytes && len(chunk) > 1 {
			batches = appendBatches(batches, epoch, chunk, max(1, len(chunk)/(2*size/maxBlockBytes)))
			continue
		}
		batches = append(batches, batch)
	}
	return batches
}

// DateHeartbeats records the cell's time at which the request arrived. Its commit can be any time later.
func (r *Request) DateHeartbeats(receivedAt time.Time) {
	for _, s := range r.shares {
		for index := 0; s.hasHeartbeat && index < len(s.batches); index++ {
			s.batches[index].HeartbeatTime = receivedAt.UnixMilli()
		}
	}
}

// CountActions returns the number of actions, heartbeats included.
func (r *Request) CountActions() int { return r.actionCount }

// HasOnlyHeartbeats reports whether the request has no other action.
func (r *Request) HasOnlyHeartbeats() bool {
	return !slices.ContainsFunc(r.shares, func(s *share) bool { return len(s.runs) > 0 })
}

// ListClusters returns the distinct clusters, with their epoch suffixes, sorted.
func (r *Request) ListClusters() []string {
	clusters := make([]string, len(r.shares))
	for index, s := range r.shares {
		clusters[index] = s.epoch
	}
	slices.Sort(clusters)
	return clusters
}

// VisitHighestVersions passes visit each cluster that was not refused, with its epoch suffix, and its highest version.
func (r *Request) VisitHighestVersions(visit func(cluster string, version int64)) {
	for _, s := range r.shares {
		if !s.isRefused {
			visit(s.epoch, s.highestVersion)
		}
	}
}

// MeasureEncodedBytes returns the memory that the request holds.
func (r *Request) MeasureEncodedBytes() int {
	byteCount := 0
	for _, s := range r.shares {
		byteCount += int(unsafe.Sizeof(*s)) + cap(s.runs)*int(unsafe.Sizeof(run{}))
		for _, batch := range slices.Concat(s.batches, s.snapshotBatches) {
			byteCount += cap(batch.Block)
		}
	}
	return byteCount
}

// fillsGap reports whether the share frees actions that wait in chain.
func (s *share) fillsGap(chain cluster.ChainState) bool {
	return chain.Gap && slices.ContainsFunc(s.runs, func(candidate run) bool {
		return candidate.lastVersion > chain.End && (candidate.prevVersion <= chain.End || candidate.isSnapshot)
	})
}

// measureReceivedParts returns the most that the earlier parts of one of the share's snapshots can take in a ledger.
func (s *share) measureReceivedParts(waiting cluster.Waiting) (largestBytes int64) {
	for _, candidate := range s.runs {
		if candidate.isSnapshot {
			largestBytes = max(largestBytes, waiting.SnapshotBytes[cluster.SnapshotID{Cluster: s.epoch, Version: candidate.lastVersion}])
		}
	}
	return largestBytes
}

// findFeatureVersion returns the first feature version in which every node can decode described. A release that adds
// a kind adds a case here. The format of a block shows a new field.
func findFeatureVersion(described *action.Action) uint64 {
	switch {
	case chargesIdentityFamily(described.Body):
		return uint64(feature.IdentityHolds)
	case described.Body.Kind() >= action.KindTransaction:
		return 2
	default:
		return 1
	}
}

// chargesIdentityFamily reports whether body has a charge in a family that release 0.2.0 lacks.
func chargesIdentityFamily(body action.Body) bool {
	switch typed := body.(type) {
	case *action.Transaction:
		return slices.ContainsFunc(typed.Changes, chargesIdentityFamily)
	case *action.Snapshot:
		return slices.ContainsFunc(typed.Objects, chargesIdentityFamily)
	case *action.PutCharges:
		return slices.ContainsFunc(typed.Charges, func(charge action.Charge) bool {
			return slices.Index(action.Families, charge.Family) >= slices.Index(action.Families, action.FamilyDeviceID)
		})
	default:
		return false
	}
}
