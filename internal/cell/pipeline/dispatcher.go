package pipeline

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const (
	defaultMaxQueuedBytes = 16 << 20
	// A runner that holds 1/largeQueueDivisor of a full dispatcher's bytes is detached at once.
	largeQueueDivisor = 16
	// A dispatcher that is minReplayBytes behind its log, which admission never allows, replays. Its queues are then always
	// full, and each detached runner would read that whole log again. So it detaches only a runner that holds
	// 1/replayQueueDivisor of its bytes, or after replayStallTicks without a read (journal/faults-at-full-load.md).
	minReplayBytes     = 16 << 20
	replayQueueDivisor = 2
	replayStallTicks   = 10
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
	// recentBytes and recentCount measure the entries that were read since readIndex was last the commit index.
	recentBytes, recentCount int64
	// fullTickCount counts the consecutive ticks at which the dispatcher was full. Each read clears it.
	fullTickCount int
	// touched and partIndexes are reused by each read. Only splitEntries uses the second.
	touched     []*runner
	partIndexes map[string]int
}

func (d *dispatcher) isFull() bool { return d.queuedBytes >= d.pipeline.options.MaxQueuedBytes }

func (d *dispatcher) isReplaying() bool {
	unreadCount := int64(d.pipeline.options.Log.GetCommitIndex(d.group)) - int64(d.readIndex)
	return unreadCount*(d.recentBytes/max(d.recentCount, 1)) >= minReplayBytes
}

// readLog starts a read if the log has more entries. If the queues are full it detaches the slowest runner, unless the
// input is spread over so many that the node as a whole is behind.
func (d *dispatcher) readLog() {
	p := d.pipeline
	commitIndex := p.options.Log.GetCommitIndex(d.group)
	if d.isReading || d.readIndex >= commitIndex || p.isStopped.Load() {
		return
	}
	if d.isFull() && d.isReplaying() {
		d.detachLargestQueue(p.options.MaxQueuedBytes / replayQueueDivisor)
	} else if d.isFull() {
		d.detachLargestQueue(p.options.MaxQueuedBytes / largeQueueDivisor)
	}
	if d.isFull() {
		return
	}
	d.isReading = true
	d.fullTickCount = 0
	p.options.Log.Read(d.group, d.readIndex+1, commitIndex, readBytes, d.handleEntries)
}

func (d *dispatcher) runTick() {
	if d.fullTickCount >= replayStallTicks || d.fullTickCount > 0 && !d.isReplaying() {
		// Each runner that is detached frees at least a byte, and a full dispatcher has some.
		for d.isFull() {
			d.detachLargestQueue(1)
		}
		d.readLog()
	}
	d.fullTickCount++
	if !d.isFull() {
		d.fullTickCount = 0
	}
}

// detachLargestQueue detaches the runner with the most waiting bytes, if it has at least minBytes.
func (d *dispatcher) detachLargestQueue(minBytes int64) {
	largest := slices.MaxFunc(d.runners, func(a, b *runner) int { return cmp.Compare(a.waitingBytes, b.waitingBytes) })
	if largest.waitingBytes >= minBytes {
		largest.detach()
	}
}

func (d *dispatcher) handleEntries(entries []replica.Entry, err error) {
	var split []splitEntry
	firstIndex := d.readIndex + 1
	splitAll := func() (err error) {
		split, err = d.splitEntries(firstIndex, entries)
		return err
	}
	switch p := d.pipeline; {
	case err != nil:
		d.dispatchEntries(nil, err)
	case p.HasManyClusters():
		p.submit(p.options.Workers.Split, splitAll, func(err error) { d.dispatchEntries(split, err) })
	default:
		err = splitAll()
		d.dispatchEntries(split, err)
	}
}

// dispatchEntries takes the error, if any, of the entry that follows entries.
func (d *dispatcher) dispatchEntries(entries []splitEntry, readErr error) {
	p := d.pipeline
	d.isReading = false
	if p.isStopped.Load() {
		return
	}
	d.touched = d.touched[:0]
	now := p.getElapsed()
	var err error
	for index := 0; err == nil && index < len(entries); index++ {
		err = d.dispatchEntry(&entries[index], now)
		d.recentBytes += int64(entries[index].byteCount)
		d.recentCount++
	}
	if d.readIndex >= p.options.Log.GetCommitIndex(d.group) {
		d.recentBytes, d.recentCount = 0, 0
	}
	if err := cmp.Or(err, readErr); err != nil {
		p.fail(fmt.Errorf("read entry %d of action log %d: %w", d.readIndex+1, d.group, err))
		return
	}
	p.grouper.groupTasks(func() {
		for _, r := range d.touched {
			r.schedule()
		}
	})
	p.notify()
	d.readLog()
}

// dispatchEntry appends the runners that got input to touched.
func (d *dispatcher) dispatchEntry(entry *splitEntry, now time.Duration) error {
	p, index := d.pipeline, d.readIndex+1
	isNew := index > d.state.Index
	if entry.shared != nil {
		for _, r := range d.runners {
			if r.isCreated() && r.addInput(*entry.shared, now) {
				d.touched = append(d.touched, r)
			}
		}
	}
	for partIndex := range p.prefetchRunners(len(entry.parts), func(partIndex int) *runner { return entry.parts[partIndex].runner }) {
		part := &entry.parts[partIndex]
		r := p.ensureRunner(part.runner, part.name)
		if r.dispatcher != d {
			return fmt.Errorf("cluster %s belongs to action log %d", r.name, r.dispatcher.group)
		}
		if isNew && !r.isCreated() {
			r.origin = &Origin{Index: index, Configure: d.state.getConfigure()}
			r.install(r.buildFromOrigin())
		}
		if r.isCreated() && r.addInput(part.clusterInput, now) {
			d.touched = append(d.touched, r)
		}
	}
	if isNew {
		d.advanceState(entry)
	}
	d.readIndex = index
	return nil
}

func (d *dispatcher) advanceState(entry *splitEntry) {
	d.state.Index++
	if entry.shared != nil && d.state.IsSupersededBy(entry.shared.input.Configure) {
		d.state.Configure = entry.shared.input.Configure
	}
	volume := &d.pipeline.volume
	volume.LogBytes += int64(entry.byteCount)
	for index := range entry.parts {
		volume.ActionCount += entry.parts[index].actionCount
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
