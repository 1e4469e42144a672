package pipeline

import (
	"cmp"
	"fmt"
	"slices"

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
}

// clusterInput is the part of a log entry that concerns one cluster.
type clusterInput struct {
	index uint64
	input *cluster.Input
	// decoded is nil unless a task has decoded input ahead of its steps.
	decoded *cluster.DecodedInput
	// queuedBytes is the memory that the input holds, and weight its cost to evaluate.
	queuedBytes, weight, actionCount int64
}

type namedInput struct {
	name string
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
	var touched []*runner
	for index := 0; err == nil && index < len(entries); index++ {
		touched, err = d.dispatchEntry(entries[index].Data, touched)
	}
	if err != nil {
		p.fail(fmt.Errorf("read entry %d of action log %d: %w", d.readIndex+1, d.group, err))
		return
	}
	for _, r := range touched {
		r.schedule()
	}
	p.notify()
	d.readLog()
}

// dispatchEntry appends the runners that got input to touched.
func (d *dispatcher) dispatchEntry(data []byte, touched []*runner) ([]*runner, error) {
	index := d.readIndex + 1
	shared, parts, err := splitEntry(index, data)
	if err != nil {
		return touched, err
	}
	isNew := index > d.state.Index
	if shared != nil {
		for _, r := range d.runners {
			if r.isCreated() && r.addInput(*shared) {
				touched = append(touched, r)
			}
		}
	}
	for _, part := range parts {
		r := d.pipeline.getRunner(part.name)
		if r.dispatcher != d {
			return touched, fmt.Errorf("cluster %s belongs to action log %d", r.name, r.dispatcher.group)
		}
		if isNew && !r.isCreated() {
			r.origin = &Origin{Index: index, Configure: d.state.getConfigure()}
			r.install(r.buildFromOrigin())
		}
		if r.isCreated() && r.addInput(part.clusterInput) {
			touched = append(touched, r)
		}
	}
	if isNew {
		d.advanceState(shared, parts, len(data))
	}
	d.readIndex = index
	return touched, nil
}

func (d *dispatcher) advanceState(shared *clusterInput, parts []namedInput, entryBytes int) {
	d.state.Index++
	if shared != nil && d.state.IsSupersededBy(shared.input.Configure) {
		d.state.Configure = shared.input.Configure
	}
	volume := &d.pipeline.volume
	volume.LogBytes += int64(entryBytes)
	for _, part := range parts {
		volume.ActionCount += part.actionCount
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

// splitEntry returns either an input for every cluster of the log, or one for each cluster that the entry names.
// The entries that Raft itself writes are empty, and have neither.
func splitEntry(index uint64, data []byte) (shared *clusterInput, parts []namedInput, err error) {
	if len(data) == 0 {
		return nil, nil, nil
	}
	input, err := cluster.ParseInput(data)
	if err != nil {
		return nil, nil, err
	}
	whole := clusterInput{index: index, input: input, queuedBytes: inputOverheadBytes, weight: inputOverheadBytes}
	switch {
	case input.Configure != nil:
		return &whole, nil, nil
	case input.GapTimeout != nil:
		name, _ := action.SplitEpoch(input.GapTimeout.Cluster)
		return nil, []namedInput{{name, whole}}, nil
	case input.Lifecycle != nil:
		return nil, []namedInput{{input.Lifecycle.Name, whole}}, nil
	case input.TransferPart != nil:
		whole.queuedBytes += int64(len(input.TransferPart.Data))
		whole.weight = whole.queuedBytes
		return nil, []namedInput{{input.TransferPart.Name, whole}}, nil
	}
	partIndexes := map[string]int{}
	for _, batch := range input.Batches {
		name, _ := action.SplitEpoch(batch.Cluster)
		partIndex, found := partIndexes[name]
		if !found {
			partIndex = len(parts)
			partIndexes[name] = partIndex
			parts = append(parts, namedInput{name, clusterInput{index: index, input: &cluster.Input{Time: input.Time}, queuedBytes: inputOverheadBytes}})
		}
		part := &parts[partIndex]
		part.input.Batches = append(part.input.Batches, batch)
		part.queuedBytes += int64(len(batch.Block))
		part.weight += ingest.WeighBlock(batch.Block)
		actionCount, _ := action.MeasureBlock(batch.Block)
		part.actionCount += int64(actionCount)
	}
	return nil, parts, nil
}

// selectInput returns the input that an entry has for the cluster name, or nil.
func selectInput(name string, index uint64, data []byte) (*clusterInput, error) {
	shared, parts, err := splitEntry(index, data)
	for partIndex := range parts {
		if parts[partIndex].name == name {
			return &parts[partIndex].clusterInput, nil
		}
	}
	return shared, err
}
