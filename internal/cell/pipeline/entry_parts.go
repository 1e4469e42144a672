package pipeline

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// inputOverheadBytes is the memory of a queued input besides its blocks.
const inputOverheadBytes = 256

// clusterInput is the part of a log entry that concerns one cluster.
type clusterInput struct {
	index uint64
	input *cluster.Input
	// decoded is nil unless a task has decoded input ahead of its steps.
	decoded *cluster.DecodedInput
	// queuedBytes is the memory that the input holds, and weight its cost to evaluate.
	queuedBytes, weight, actionCount int64
	// logBytes is the size of its blocks, or of its part of a transfer.
	logBytes   int64
	batchCount int
}

// splitEntry has either an input for every cluster of the log, or one for each cluster that the entry names. The entries
// that Raft itself writes are empty, and have neither.
type splitEntry struct {
	shared    *clusterInput
	parts     []namedInput
	byteCount int
}

type namedInput struct {
	name string
	// runner is nil unless the cluster had one when the entry was split.
	runner *runner
	clusterInput
}

// splitEntries returns the entries before the first error. It can run on a worker.
func (d *dispatcher) splitEntries(firstIndex uint64, entries []replica.Entry) ([]splitEntry, error) {
	split := make([]splitEntry, len(entries))
	for offset, entry := range entries {
		if len(entry.Data) == 0 {
			continue
		}
		input, err := cluster.ParseInput(entry.Data)
		if err != nil {
			return split[:offset], err
		}
		split[offset] = d.splitInput(firstIndex+uint64(offset), input)
		split[offset].byteCount = len(entry.Data)
		parts := split[offset].parts
		d.pipeline.findRunners(len(parts), func(index int) (*string, **runner) { return &parts[index].name, &parts[index].runner })
		for _, part := range parts {
			for index := range part.input.Batches {
				if batch := &part.input.Batches[index]; batch.Cluster == part.name {
					batch.Cluster = part.name // This shares the string too.
				}
			}
		}
	}
	return split, nil
}

func (d *dispatcher) splitInput(index uint64, input *cluster.Input) splitEntry {
	var name string
	switch {
	case input.Configure != nil:
		return splitEntry{shared: new(measureInput(index, input))}
	case input.GapTimeout != nil:
		name, _ = action.SplitEpoch(input.GapTimeout.Cluster)
	case input.Lifecycle != nil:
		name = input.Lifecycle.Name
	case input.TransferPart != nil:
		name = input.TransferPart.Name
	default:
		return splitEntry{parts: d.splitBatches(index, input)}
	}
	return splitEntry{parts: []namedInput{{name: name, clusterInput: measureInput(index, input)}}}
}

func (d *dispatcher) splitBatches(index uint64, input *cluster.Input) []namedInput {
	defer clear(d.partIndexes)
	parts := make([]namedInput, 0, len(input.Batches))
	for _, batch := range input.Batches {
		name, _ := action.SplitEpoch(batch.Cluster)
		partIndex, found := d.partIndexes[name]
		if !found {
			partIndex = len(parts)
			d.partIndexes[name] = partIndex
			share := &struct {
				cluster.Input
				first [1]cluster.Batch
			}{Input: cluster.Input{Time: input.Time}}
			share.Batches = share.first[:0]
			parts = append(parts, namedInput{name: name, clusterInput: clusterInput{input: &share.Input}})
		}
		share := parts[partIndex].input
		share.Batches = append(share.Batches, batch)
	}
	for partIndex := range parts {
		part := &parts[partIndex]
		part.clusterInput = measureInput(index, part.input)
	}
	return parts
}

// measureInput describes the share of one cluster in the entry at index.
func measureInput(index uint64, share *cluster.Input) clusterInput {
	measured := clusterInput{index: index, input: share, batchCount: len(share.Batches)}
	if share.TransferPart != nil {
		measured.logBytes = int64(len(share.TransferPart.Data))
	}
	if len(share.Batches) == 0 {
		measured.weight = inputOverheadBytes + measured.logBytes
	}
	for batchIndex := range share.Batches {
		block := share.Batches[batchIndex].Block
		actionCount, _ := action.MeasureBlock(block)
		measured.actionCount += int64(actionCount)
		measured.weight += ingest.WeighBlock(block)
		measured.logBytes += int64(len(block))
	}
	measured.queuedBytes = inputOverheadBytes + measured.logBytes
	return measured
}

// selectInput returns the input that an entry has for the cluster name, or nil.
func selectInput(name string, index uint64, data []byte) (*clusterInput, error) {
	if len(data) == 0 {
		return nil, nil
	}
	input, err := cluster.ParseInput(data)
	if err != nil {
		return nil, err
	}
	if share := input.Select(name); share != nil {
		return new(measureInput(index, share)), nil
	}
	return nil, nil
}
