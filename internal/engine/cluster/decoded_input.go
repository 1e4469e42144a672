package cluster

import (
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/chain"
)

// decodedActionBytes is about the memory of a decoded action beyond its size in a block.
const decodedActionBytes = 200

// DecodedInput is the share of one cluster in an Input, with its actions. It can be added to a Cluster once, which
// reuses the memory of the decoded Batches after their evaluation.
type DecodedInput struct {
	Input
	// Groups has actions that the caller has built or parsed. They follow those of Batches.
	Groups []Group
	// Bytes is about the memory of all actions.
	Bytes int
	// decoded is parallel to Batches.
	decoded []*decodedBatch

	// The last two fields are for finite input, which no log holds. IsDeferred makes the actions wait for a later
	// input. IsLast declares every gap lost, so that every action gets its verdict.
	IsDeferred, IsLast bool
}

// Decode decodes the batches, which must belong to one cluster.
func (i *Input) Decode() (*DecodedInput, error) {
	decoded := i.PrepareDecoding()
	for index := range i.Batches {
		if err := decoded.DecodeBatch(index); err != nil {
			return nil, err
		}
	}
	return decoded, nil
}

// PrepareDecoding returns the result of Decode without its actions. DecodeBatch must follow for each batch.
func (i *Input) PrepareDecoding() *DecodedInput {
	decoded := &DecodedInput{Input: *i, decoded: make([]*decodedBatch, len(i.Batches))}
	for _, batch := range i.Batches {
		decoded.Bytes += weighBlock(batch.Block)
	}
	return decoded
}

// DecodeBatch decodes Batches[index]. Calls for different indexes may be concurrent.
func (d *DecodedInput) DecodeBatch(index int) error {
	batch := &d.Batches[index]
	d.decoded[index] = takeDecodedBatch(weighBlock(batch.Block))
	if err := d.decoded[index].decode(batch); err != nil {
		return fmt.Errorf("decode actions of cluster %s: %w", batch.Cluster, err)
	}
	return nil
}

func weighBlock(block []byte) int {
	actionCount, size := action.MeasureBlock(block)
	return size + actionCount*decodedActionBytes
}

// decodedBatch is the memory of the actions of one Batch.
type decodedBatch struct {
	buffer action.BlockBuffer
	Group
	// pool is nil for a batch that is too large for reuse.
	pool *sync.Pool
}

// decodedBatchPools[n] has the batches whose weight had n bits, so that a small block never holds a large buffer.
var decodedBatchPools [23]sync.Pool

func takeDecodedBatch(weight int) *decodedBatch {
	weightBits := bits.Len(uint(weight))
	if weightBits >= len(decodedBatchPools) {
		return new(decodedBatch)
	}
	pool := &decodedBatchPools[weightBits]
	if reused, found := pool.Get().(*decodedBatch); found {
		return reused
	}
	return &decodedBatch{pool: pool}
}

func (b *decodedBatch) decode(batch *Batch) error {
	actions, err := batch.Decode(&b.buffer)
	if err != nil {
		return err
	}
	b.Group = Group{Cluster: batch.Cluster, Memory: b, arrivals: slices.Grow(b.arrivals[:0], len(actions))}
	for index := range actions {
		decoded := &actions[index]
		if decoded.Cluster != batch.Cluster {
			return fmt.Errorf("action %d of the block belongs to cluster %s", index, decoded.Cluster)
		}
		if decoded.IsSnapshot() {
			action.CacheDigests(actions[index : index+1]) // An arrival has the digest of the whole, not that of the part.
		}
		b.add(decoded)
	}
	chain.DescribeArrivals(b.arrivals)
	return nil
}

// MeasureBytes implements Memory.
func (b *decodedBatch) MeasureBytes() int {
	return b.buffer.MeasureBytes() + cap(b.arrivals)*int(unsafe.Sizeof(chain.Arrival{}))
}

// Release implements Memory.
func (b *decodedBatch) Release() {
	if invariants.Enabled {
		b.buffer.Invalidate()
	}
	if b.pool != nil {
		b.pool.Put(b)
	}
}
