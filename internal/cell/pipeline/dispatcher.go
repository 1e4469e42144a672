package pipeline

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const (
	defaultMaxQueuedBytes = 16 << 20
	// A runner that holds 1/largeQueueDivisor of a full dispatcher's bytes is detached at once.
	largeQueueDivisor = 16
	// inputOverheadBytes is the memory of a queued input besides its blocks.
	inputOverheadBytes = 256
)

// LogState is what an action log holds besides the input of its clusters, after the entry at Index.
type LogState struct {
	Index uint64 `json:"index"`
	// Configure has the highest revision so far, or is nil.
	Configure *cluster.Configure `json:"configure,omitempty"`
}

// Volume measures the input that a cell has committed since it formed, duplicates and heartbeats included.
type Volume struct {
	ActionCount int64 `json:"action_count"`
	LogBytes    int64 `json:"log_bytes"`
}

// dispatcher reads one action log and queues each entry's parts at the runners that they concern. It decodes no block.
//
// Invariant: readIndex is below state.Index only while the entries that a checkpoint's older cluster files lack are
// read again. Those entries change no log state and create no cluster.
type dispatcher struct {
	pipeline  *Pipeline
	group     int
	state     LogState
	readIndex uint64
	isReading bool
	// runners is in order of creation.
	runners []*runner
	// queuedBytes is the sum over the runners.
	queuedBytes int64
	// wasFullAtTick is cleared by each read.
	wasFullAtTick bool
	// parts and touched are reused by each read.
	parts   []runnerInput
	touched []*runner
}

// clusterInput is the part of a log entry that concerns one cluster.
type clusterInput struct {
	index uint64
	input *cluster.Input
	// decoded is nil unless a task has decoded input ahead of its steps.
	decoded *cluster.DecodedInput
	// queuedBytes is the memory that the input holds, and weight its cost to evaluate.
	queuedBytes, weight, actionCount int64
	// logBytes is the size of its blocks, or of its part of a transfer.
	logBytes int64
}

type runnerInput struct {
	runner *runner
	clusterInput
}

func (d *dispatcher) isFull() bool { return d.queuedBytes >= d.pipeline.options.MaxQueuedBytes }

// readLog starts a read if the log has more entries. If the queues are full it detaches the slowest runner, unless the
// input is spread over so many that the node as a whole is behind.
func (d *dispatcher) readLog() {
	p := d.pipeline
	commitIndex := p.options.Log.GetCommitIndex(d.group)
	if d.isReading || d.readIndex >= commitIndex || p.isStopped.Load() {
		return
	}
	if d.isFull() {
		d.detachLargestQueue(p.options.MaxQueuedBytes / largeQueueDivisor)
	}
	if d.isFull() {
		return
	}
	d.isReading = true
	d.wasFullAtTick = false
	p.options.Log.Read(d.group, d.readIndex+1, commitIndex, readBytes, d.handleEntries)
}

func (d *dispatcher) runTick() {
	if d.wasFullAtTick {
		// Each runner that is detached frees at least a byte, and a full dispatcher has some.
		for d.isFull() {
			d.detachLargestQueue(1)
		}
		d.readLog()
	}
	d.wasFullAtTick = d.isFull()
}

// detachLargestQueue detaches the runner with the most waiting bytes, if it has at least minBytes.
func (d *dispatcher) detachLargestQueue(minBytes int64) {
	largest := slices.MaxFunc(d.runners, func(a, b *runner) int { return cmp.Compare(a.waitingBytes, b.waitingBytes) })
	if largest.waitingBytes >= minBytes {
		largest.detach()
	}
}

func (d *dispatcher) handleEntries(entries []replica.Entry, err error) {
	p := d.pipeline
	d.isReading = false
	if p.isStopped.Load() {
		return
	}
	d.touched = d.touched[:0]
	now := p.getElapsed()
	for index := 0; err == nil && index < len(entries); index++ {
		err = d.dispatchEntry(entries[index].Data, now)
	}
	if err != nil {
		p.fail(fmt.Errorf("read entry %d of action log %d: %w", d.readIndex+1, d.group, err))
		return
	}
	for _, r := range d.touched {
		r.schedule()
	}
	p.notify()
	d.readLog()
}

// dispatchEntry appends the runners that got input to touched. The entries that Raft itself writes are empty.
func (d *dispatcher) dispatchEntry(data []byte, now time.Duration) (err error) {
	index, input := d.readIndex+1, &cluster.Input{}
	if len(data) > 0 {
		if input, err = cluster.ParseInput(data); err != nil {
			return err
		}
	}
	if err := d.splitEntry(index, input); err != nil {
		return err
	}
	isNew := index > d.state.Index
	for _, part := range d.parts {
		r := part.runner
		if isNew && !r.isCreated() {
			r.origin = &Origin{Index: index, Configure: d.state.getConfigure()}
			r.install(r.buildFromOrigin())
		}
		if r.isCreated() && r.addInput(part.clusterInput, now) {
			d.touched = append(d.touched, r)
		}
	}
	if isNew {
		d.advanceState(input.Configure, len(data))
	}
	clear(d.parts)
	d.readIndex = index
	return nil
}

func (d *dispatcher) advanceState(configure *cluster.Configure, entryBytes int) {
	d.state.Index++
	if configure != nil && d.state.IsSupersededBy(configure) {
		d.state.Configure = configure
	}
	volume := &d.pipeline.volume
	volume.LogBytes += int64(entryBytes)
	for index := range d.parts {
		volume.ActionCount += d.parts[index].actionCount
	}
}

// getConfigure returns what holds in a log that has had no configuration yet, if Configure is nil.
func (s LogState) getConfigure() *cluster.Configure {
	if s.Configure == nil {
		return &cluster.Configure{FeatureVersion: control.FirstFeatureVersion}
	}
	return s.Configure
}

// IsConfigured reports whether the log has had a configuration.
func (s LogState) IsConfigured() bool { return s.Configure != nil }

// IsSupersededBy reports whether configure would replace the log's configuration.
func (s LogState) IsSupersededBy(configure *cluster.Configure) bool {
	return configure.Supersedes(s.getConfigure())
}

// GetRevision returns the revision of the log's configuration, or 0 if it has none.
func (s LogState) GetRevision() uint64 { return s.getConfigure().Revision }

// GetFeatureVersion returns the feature version that is active in the log.
func (s LogState) GetFeatureVersion() uint64 { return s.getConfigure().FeatureVersion }

// splitEntry sets parts to the share of input, the entry at index, of each cluster that it concerns.
func (d *dispatcher) splitEntry(index uint64, input *cluster.Input) error {
	d.parts = d.parts[:0]
	addWhole := func(r *runner) { d.parts = append(d.parts, runnerInput{r, measureInput(index, input)}) }
	switch {
	case input.Configure != nil:
		for _, r := range d.runners {
			if r.isCreated() {
				addWhole(r)
			}
		}
	case input.GapTimeout != nil:
		name, _ := action.SplitEpoch(input.GapTimeout.Cluster)
		addWhole(d.pipeline.getRunner(name))
	case input.Lifecycle != nil:
		addWhole(d.pipeline.getRunner(input.Lifecycle.Name))
	case input.TransferPart != nil:
		addWhole(d.pipeline.getRunner(input.TransferPart.Name))
	default:
		d.splitBatches(index, input)
	}
	for index := range d.parts {
		if r := d.parts[index].runner; r.dispatcher != d {
			return fmt.Errorf("cluster %s belongs to action log %d", r.name, r.dispatcher.group)
		}
	}
	return nil
}

func (d *dispatcher) splitBatches(index uint64, input *cluster.Input) {
	for _, batch := range input.Batches {
		name, _ := action.SplitEpoch(batch.Cluster)
		r := d.pipeline.getRunner(name)
		if r.partEntry != index || r.dispatcher != d {
			r.partEntry, r.partIndex = index, len(d.parts)
			share := &struct {
				cluster.Input
				first [1]cluster.Batch
			}{Input: cluster.Input{Time: input.Time}}
			share.Batches = share.first[:0]
			d.parts = append(d.parts, runnerInput{r, clusterInput{input: &share.Input}})
		}
		share := d.parts[r.partIndex].input
		share.Batches = append(share.Batches, batch)
	}
	for partIndex := range d.parts {
		part := &d.parts[partIndex]
		part.clusterInput = measureInput(index, part.input)
	}
}

// measureInput describes the share of one cluster in the entry at index.
func measureInput(index uint64, share *cluster.Input) clusterInput {
	measured := clusterInput{index: index, input: share}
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
