package cluster

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"time"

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

// scanBatches passes visit each batch of an entry without its marker, and returns the entry's time. The name is separate
// from the batch and valid only during the call, and the block aliases data. start is called first.
func scanBatches(data []byte, start func(count int, entryTime time.Time), visit func(name []byte, batch Batch)) (microseconds int64, err error) {
	const minBatchBytes = 8
	decoder := codec.NewDecoder(data)
	microseconds, count := int64(decoder.ReadUint()), decoder.ReadUint()
	if count == 0 || count > uint64(len(data)/minBatchBytes) {
		return 0, fmt.Errorf("parse action log entry: %d bytes cannot have %d batches", len(data), count)
	}
	start(int(count), readTime(microseconds))
	var name []byte
	for range count {
		prefixBytes, suffix := decoder.ReadUint(), decoder.ReadBytes()
		if prefixBytes > uint64(len(name)) {
			decoder.Fail()
			break
		}
		name = append(name[:prefixBytes], suffix...)
		var batch Batch
		batch.HighestVersion = int64(decoder.ReadUint())
		batch.LedgerBudget = int64(decoder.ReadUint() << decoder.ReadUint())
		batch.FirstTime = protowire.DecodeZigZag(decoder.ReadUint()) + microseconds*nanosecondsPerMicrosecond
		batch.HeartbeatTime = int64(decoder.ReadUint())
		batch.Block = decoder.ReadBytes()
		visit(name, batch)
	}
	if err := decoder.Finish(); err != nil {
		return 0, fmt.Errorf("parse action log entry: %w", err)
	}
	return microseconds, nil
}

// parseBatches copies each block, so that a cluster whose input waits does not keep the whole entry allocated.
func parseBatches(data []byte) (*Input, error) {
	var batches []Batch
	microseconds, err := scanBatches(data, func(count int, _ time.Time) { batches = make([]Batch, 0, count) }, func(name []byte, batch Batch) {
		batch.Cluster, batch.Block = string(name), bytes.Clone(batch.Block)
		batches = append(batches, batch)
	})
	if err != nil {
		return nil, err
	}
	return &Input{Time: readTime(microseconds), Batches: batches}, nil
}

// RemoveBatches returns the encoded entry data without the batches for which shouldRemove is true, or nil if none is left.
// The name is valid only during the call. hasBatches is false for any other entry, and for a malformed one.
func RemoveBatches(data []byte, shouldRemove func(name []byte, batch Batch, entryTime time.Time) bool) (remaining []byte, removedCount int, hasBatches bool) {
	if len(data) == 0 || data[0] != batchesMarker {
		return data, 0, false
	}
	isRemoved := make([]bool, 0, 256)
	var entryTime time.Time
	_, err := scanBatches(data[1:], func(_ int, read time.Time) { entryTime = read }, func(name []byte, batch Batch) {
		isRemoved = append(isRemoved, shouldRemove(name, batch, entryTime))
		if isRemoved[len(isRemoved)-1] {
			removedCount++
		}
	})
	switch {
	case err != nil || removedCount == 0:
		return data, 0, err == nil
	case removedCount == len(isRemoved):
		return nil, removedCount, true
	}
	kept := make([]Batch, 0, len(isRemoved)-removedCount)
	microseconds, _ := scanBatches(data[1:], func(int, time.Time) {}, func(name []byte, batch Batch) { // The first scan has checked data.
		if !isRemoved[0] {
			batch.Cluster = string(name)
			kept = append(kept, batch)
		}
		isRemoved = isRemoved[1:]
	})
	return encodeBatches(microseconds, kept), removedCount, true
}
