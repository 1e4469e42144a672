package ledger

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/codec"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// definitionsPerRecord keeps a record of the largest definitions below maxFrameBytes.
const definitionsPerRecord = 32

// WriteTo encodes the view and releases it, so it can be called only once. It may run concurrently with the methods
// of the Ledger. It writes only what cannot be recomputed, and nothing that ties it to a shard count.
func (f *Frozen) WriteTo(writer io.Writer) (int64, error) {
	if f.release == nil {
		return 0, errors.New("the frozen ledger has been written already")
	}
	defer f.releaseRecords()
	e := &encoder{Frozen: f, frames: newFrameWriter(writer)}
	buffers := bufferPool.Get().(*encoderBuffers)
	e.buffer, e.frames.buffer = buffers.records[:0], buffers.frame[:0]
	defer bufferPool.Put(buffers)
	e.startRecord(tagLedger)
	e.writeStrings(f.cluster)
	e.writeIntegers(f.version)
	e.writeDefinitions(e.listPuts())
	e.writeObjects(claimKind, tagClaim)
	e.writeObjects(podKind, tagPod)
	e.writePlacements()
	e.writeListings()
	for index := range f.pools.All() {
		e.writePool(index)
	}
	e.writeDefinitions(e.listDeletes())
	e.writeMarks()
	e.startRecord(tagEnd)
	e.frames.writeFrame(e.buffer)
	return e.frames.byteCount, e.frames.err
}

// encoderBuffers holds a frame of the usual size, before and after compression.
type encoderBuffers struct {
	records, frame [targetFrameBytes * 5 / 4]byte
}

var bufferPool = sync.Pool{New: func() any { return new(encoderBuffers) }}

type encoder struct {
	*Frozen
	fieldWriter
	frames *frameWriter
}

func (e *encoder) startRecord(tag recordTag) {
	if len(e.buffer) >= targetFrameBytes {
		e.frames.writeFrame(e.buffer)
		e.buffer = e.buffer[:0]
	}
	e.writeIntegers(int64(tag))
}

// listPuts returns the bodies that give an empty ledger the view's coverage, namespaces, policies, quotas and nodes.
func (f *Frozen) listPuts() []action.Body {
	bodies := []action.Body{&action.Snapshot{Parts: 1, Coverage: f.coverage}}
	for _, current := range f.namespaces.All() {
		if current.definition != nil {
			bodies = append(bodies, current.definition)
		}
	}
	for _, current := range f.policies.All() {
		bodies = append(bodies, current.definition)
	}
	for _, current := range f.tenants.All() {
		if current.quota != nil {
			bodies = append(bodies, current.quota)
		}
	}
	for _, current := range f.nodes.All() {
		if current.definition != nil {
			bodies = append(bodies, current.definition)
		}
	}
	return bodies
}

// listDeletes returns the deletions of the namespaces and nodes that are still in force.
func (f *Frozen) listDeletes() []action.Body {
	var bodies []action.Body
	for _, current := range f.namespaces.All() {
		if current.isDeleted {
			bodies = append(bodies, &action.DeleteNamespace{Name: current.definition.Name})
		}
	}
	for _, current := range f.nodes.All() {
		if current.isDeleted {
			bodies = append(bodies, &action.DeleteNode{Name: current.definition.Name})
		}
	}
	return bodies
}

func (e *encoder) writeDefinitions(bodies []action.Body) {
	var block []byte
	actions := make([]*action.Action, min(len(bodies), definitionsPerRecord))
	for index := range actions {
		actions[index] = &action.Action{Cluster: e.cluster, Version: 1}
	}
	for chunk := range slices.Chunk(bodies, definitionsPerRecord) {
		for index, body := range chunk {
			actions[index].Body = body
		}
		block = action.AppendBlock(block[:0], actions[:len(chunk)])
		e.startRecord(tagDefinitions)
		e.buffer = codec.AppendBytes(e.buffer, block)
	}
}

// writeObjects writes each object with its handle, by which later records refer to it. So no record is written from
// two arenas, and each arena is read in address order.
func (e *encoder) writeObjects(kind objectKind, liveTag recordTag) {
	var previous store.Handle
	for handle, record := range e.objects[kind].All() {
		tag := liveTag
		if !record.Header.isLive() {
			tag = tagListedClaim
		}
		e.startRecord(tag)
		e.writeIntegers(int64(handle - previous))
		if e.writeStrings(record.Key()); tag == liveTag {
			e.writeStrings(record.Value(), e.namespaces.Name(record.Header.namespace), e.tenants.Name(record.Header.tenant))
		}
		previous = handle
	}
}

func (e *encoder) writePlacements() {
	for _, pods := range e.pods {
		for _, pod := range pods.All() {
			e.startRecord(tagPlacement)
			e.writeIntegers(int64(pod.Header.pod), pod.Header.getVersion(), int64(pod.Header.ordinal))
			e.writeStrings(e.nodes.Name(pod.Header.node))
			e.writeAmounts(packedAmounts(pod.Value()))
		}
	}
}

func (e *encoder) writeListings() {
	for _, record := range e.listings.All() {
		e.startRecord(tagListing)
		e.writeIntegers(int64(record.Header.pod), int64(record.Header.claim))
	}
}

func (e *encoder) writePool(index uint32) {
	written := e.pools.Get(index)
	e.startRecord(tagPool)
	e.writeStrings(e.pools.Name(index), written.tenant, written.node)
	e.writeFlags(written.isKnown, written.isDeleted)
	for _, unit := range written.units {
		e.writeStrings(unit.Key, unit.Value)
	}
	e.writeStrings("")
	e.writeCounters(&written.counters)
	for _, entry := range written.entries.All() {
		if entry.state == entryAdmin {
			e.writeEntry(entry)
		}
	}
	for deviceIndex, current := range written.devices.All() {
		e.writeDevice(written, deviceIndex)
		e.writeCounters(&current.counters)
		for slot := range written.iterateEntries(current) {
			e.writeEntry(written.entries.Get(slot))
		}
	}
}

func (e *encoder) writeDevice(parent *pool, index uint32) {
	written := parent.devices.Get(index)
	e.startRecord(tagDevice)
	e.writeStrings(parent.devices.Name(index))
	e.writeAmounts(written.consumes)
	if e.writeFlags(written.isListed, written.isShareable, written.holdCount > 0); written.holdCount == 0 {
		return
	}
	e.writeAmounts(written.frozen)
	e.writeIntegers(written.heldVersion, int64(written.heldOrdinal))
	for _, republish := range parent.republishes[index] {
		e.writeFlags(true)
		e.writeRepublish(&republish.Republish)
		e.writeStrings(republish.counter)
	}
	e.writeFlags(false)
}

func (e *encoder) writeCounters(counters *counterTable) {
	for index, written := range counters.All() {
		e.startRecord(tagCounter)
		e.writeStrings(counters.Name(index))
		e.writeIntegers(written.limit, written.baseline)
		if e.writeFlags(written.isListed, written.raise != nil); written.raise != nil {
			e.writeRepublish(written.raise)
		}
	}
}

func (e *encoder) writeEntry(entry *poolEntry) {
	record := e.entries[entry.record.shard].Get(entry.record.handle)
	e.startRecord(tagEntry)
	e.writeIntegers(int64(record.Header.claim))
	e.writeStrings(record.Key())
	e.writeIntegers(int64(entry.state), record.Header.version, int64(record.Header.ordinal))
	e.writeAmounts(packedAmounts(record.Value()))
}

// writeMarks writes what the ledger remembers of past verdicts.
func (e *encoder) writeMarks() {
	for index, current := range e.namespaces.All() {
		if current.isReported {
			e.startRecord(tagReportedNamespace)
			e.writeStrings(e.namespaces.Name(index))
		}
	}
	for subject := range e.foreignWrites {
		e.startRecord(tagForeignWrite)
		e.writeStrings(subject.Tenant, subject.Namespace, subject.Policy)
	}
	for written := range e.foreignObjects {
		e.startRecord(tagForeignObject)
		e.writeIntegers(int64(written.kind), int64(written.handle))
	}
}
