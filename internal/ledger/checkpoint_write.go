package ledger

import (
	"io"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// definitionsPerRecord keeps a record of the largest definitions below maxFrameBytes.
const definitionsPerRecord = 32

// Frozen is an immutable view of a Ledger.
type Frozen struct {
	state
	cluster        string
	version        int64
	coverage       []action.CoverageGap
	foreignWrites  map[api.Subject]struct{}
	foreignObjects map[objectRef]struct{}
}

// Freeze returns a view of the current state, which later calls of Apply do not change. It copies the rows of
// namespaces, policies, tenants, nodes and pools. Pods, claims and devices are copied on write.
func (l *Ledger) Freeze() *Frozen {
	l.freezeCount++
	frozen := &Frozen{
		cluster: l.cluster, version: l.version, coverage: l.coverage,
		foreignWrites: maps.Clone(l.router.foreignWrites), foreignObjects: maps.Clone(l.router.foreignObjects),
	}
	frozen.state = state{
		listings: l.listings.Freeze(), namespaces: l.namespaces.Freeze(), policies: l.policies.Clone(),
		tenants: l.tenants.Freeze(), nodes: l.nodes.Freeze(), pools: l.pools.Freeze(),
	}
	for kind := range l.objects {
		frozen.objects[kind].Arena = l.objects[kind].Freeze()
	}
	for shard := range l.records {
		frozen.records = append(frozen.records, tenantRecords{l.records[shard].pods.Freeze(), l.records[shard].entries.Freeze()})
	}
	return frozen
}

// WriteTo encodes the view. It may run concurrently with the methods of the Ledger.
// It writes only what cannot be recomputed, and nothing that depends on the shard count.
func (f *Frozen) WriteTo(writer io.Writer) (int64, error) {
	e := &encoder{Frozen: f, frames: newFrameWriter(writer)}
	e.startRecord(tagLedger)
	e.writeStrings(f.cluster)
	e.writeIntegers(f.version)
	e.writeDefinitions(e.listPuts())
	e.writeClaims()
	e.writePods()
	for index := range f.pools.All() {
		e.writePool(index)
	}
	e.writeDefinitions(e.listDeletes())
	e.writeMarks()
	e.startRecord(tagEnd)
	e.frames.writeFrame(e.buffer)
	return e.frames.byteCount, e.frames.err
}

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
	for chunk := range slices.Chunk(bodies, definitionsPerRecord) {
		actions := make([]*action.Action, len(chunk))
		for index, body := range chunk {
			actions[index] = &action.Action{Cluster: e.cluster, Version: 1, Body: body}
		}
		e.startRecord(tagDefinitions)
		e.writeStrings(string(action.AppendBlock(nil, actions)))
	}
}

func (e *encoder) writeObject(tag recordTag, record *store.Record[object]) {
	e.startRecord(tag)
	e.writeStrings(record.Key(), record.Value(), e.namespaces.Name(record.Header.namespace), e.tenants.Name(record.Header.tenant))
}

func (e *encoder) writeClaims() {
	for _, claim := range e.objects[claimKind].All() {
		if claim.Header.isLive() {
			e.writeObject(tagClaim, claim)
		}
	}
}

func (e *encoder) writePods() {
	for shard := range e.records {
		for _, pod := range e.records[shard].pods.All() {
			e.writeObject(tagPod, e.objects[podKind].Get(pod.Header.pod))
			e.writeIntegers(pod.Header.version, int64(pod.Header.ordinal))
			e.writeStrings(e.nodes.Name(pod.Header.node))
			e.writeAmounts(packedAmounts(pod.Value()))
			for claim := range e.iterateListedClaims(pod.Header.pod) {
				e.writeStrings(e.objects[claimKind].Get(claim).Key())
			}
			e.writeStrings("")
		}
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
	record := e.getEntry(entry.record)
	e.startRecord(tagEntry)
	e.writeStrings(e.objects[claimKind].Get(record.Header.claim).Key(), record.Key())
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
		e.writeIntegers(int64(written.kind))
		e.writeStrings(e.objects[written.kind].Get(written.handle).Key())
	}
}
