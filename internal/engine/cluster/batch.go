package cluster

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/codec"
)

// Batch is actions and heartbeats of one epoch.
type Batch struct {
	// Cluster is the name with its epoch suffix.
	Cluster        string
	HighestVersion int64
	// FirstTime is the Time of the first action.
	FirstTime int64
	// Block has the actions, relative to the fields above.
	Block []byte
	// LedgerBudget, unless it is 0, is the size above which the ledger stops until a later batch. It is the cluster's
	// share of the memory of the node that proposed the batch, and is in the log so that all nodes stop at one step.
	LedgerBudget int64
	// HeartbeatTime is the cell's time in Unix milliseconds at which a node received the batch, if that has a heartbeat.
	HeartbeatTime int64
}

// NewBatch encodes valid actions, at least one, of epoch.
func NewBatch(epoch string, actions []*action.Action) Batch {
	batch := Batch{Cluster: epoch, FirstTime: actions[0].Time}
	for _, encoded := range actions {
		batch.HighestVersion = max(batch.HighestVersion, encoded.Version)
	}
	batch.Block = batch.getBase().AppendBlock(nil, actions)
	return batch
}

// Decode returns the actions in the memory of buffer.
func (b *Batch) Decode(buffer *action.BlockBuffer) ([]action.Action, error) {
	return buffer.Decode(b.Block, b.getBase())
}

func (b *Batch) getBase() action.BlockBase {
	return action.BlockBase{Cluster: b.Cluster, Version: b.HighestVersion, Time: b.FirstTime}
}

// RoundLedgerBudget lowers a positive budget by less than 1/64, so that it takes two bytes in the log.
func RoundLedgerBudget(budget int64) int64 {
	const significantBits = 7
	shift := max(bits.Len64(uint64(budget))-significantBits, 0)
	return budget >> shift << shift
}

// batchesMarker starts an entry of batches, and no Protocol Buffers message. At the usual load a batch has about five
// actions, so field tags and absolute values would be a tenth of the log (journal/log-size.md).
const batchesMarker = 0

const nanosecondsPerMicrosecond = 1000

func encodeBatches(microseconds int64, batches []Batch) []byte {
	const maxFixedBytes = 8 * binary.MaxVarintLen64
	capacity := maxFixedBytes
	for index := range batches {
		capacity += maxFixedBytes + len(batches[index].Cluster) + len(batches[index].Block)
	}
	data := codec.AppendUints(append(make([]byte, 0, capacity), batchesMarker), uint64(microseconds), uint64(len(batches)))
	previousName := ""
	for index := range batches {
		batch := &batches[index]
		prefixBytes := 0
		for prefixBytes < min(len(previousName), len(batch.Cluster)) && previousName[prefixBytes] == batch.Cluster[prefixBytes] {
			prefixBytes++
		}
		previousName = batch.Cluster
		budgetShift := bits.TrailingZeros64(uint64(batch.LedgerBudget)) % 64
		data = codec.AppendBytes(codec.AppendInt(data, prefixBytes), batch.Cluster[prefixBytes:])
		data = codec.AppendUints(data, uint64(batch.HighestVersion), uint64(batch.LedgerBudget)>>budgetShift, uint64(budgetShift))
		data = codec.AppendUints(data, protowire.EncodeZigZag(batch.FirstTime-microseconds*nanosecondsPerMicrosecond), uint64(batch.HeartbeatTime))
		data = codec.AppendBytes(data, batch.Block)
	}
	return data
}

// parseBatches copies each block, so that a cluster whose input waits does not keep the whole entry allocated.
func parseBatches(data []byte) (*Input, error) {
	const minBatchBytes = 8
	decoder := codec.NewDecoder(data)
	microseconds, count := int64(decoder.ReadUint()), decoder.ReadUint()
	if count == 0 || count > uint64(len(data)/minBatchBytes) {
		return nil, fmt.Errorf("parse action log entry: %d bytes cannot have %d batches", len(data), count)
	}
	input := &Input{Time: readTime(microseconds), Batches: make([]Batch, count)}
	previousName := ""
	for index := range input.Batches {
		batch := &input.Batches[index]
		prefixBytes, suffix := decoder.ReadUint(), decoder.ReadBytes()
		if prefixBytes > uint64(len(previousName)) {
			decoder.Fail()
			break
		}
		batch.Cluster = previousName[:prefixBytes] + string(suffix)
		previousName = batch.Cluster
		batch.HighestVersion = int64(decoder.ReadUint())
		batch.LedgerBudget = int64(decoder.ReadUint() << decoder.ReadUint())
		batch.FirstTime = protowire.DecodeZigZag(decoder.ReadUint()) + microseconds*nanosecondsPerMicrosecond
		batch.HeartbeatTime = int64(decoder.ReadUint())
		batch.Block = bytes.Clone(decoder.ReadBytes())
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("parse action log entry: %w", err)
	}
	return input, nil
}
