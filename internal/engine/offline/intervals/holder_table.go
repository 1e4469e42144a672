package intervals

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// trackedHolder is a holder whose charges have been constant since a time in Unix microseconds. It is in holderTable.heap.
type trackedHolder struct {
	// encoded is the result of holderTable.encodeHolding.
	encoded offheap.List[byte]
	since   int64
	hash    offheap.Hash
	// scanNumber is that of the last scan of all holders that has found it.
	scanNumber uint32
}

// holderTable has the tracked holders of one cluster outside the Go heap. A node replays millions of them for the index of
// its archive, and each garbage collection would mark them for half a second (journal/archive-index.md).
//
// Its memory is freed by close, or else when it is garbage collected.
type holderTable struct {
	heap  *offheap.Heap
	close func()
	index offheap.Index[*trackedHolder]
	// scanNumber is that of the current or the last scan.
	scanNumber uint32
	// visitEnded takes one interval, without its cluster and end, for each charge of a holder that ends or changes.
	visitEnded func(*Interval)

	resources       []chargeResource
	resourceIndexes map[chargeResource]uint64

	encoded []byte
	charges []charge
	row     Interval
}

func newHolderTable(visitEnded func(*Interval)) *holderTable {
	heap := offheap.NewHeap()
	t := &holderTable{heap: heap, close: heap.Hold(), visitEnded: visitEnded, resourceIndexes: map[chargeResource]uint64{}}
	runtime.AddCleanup(t, func(release func()) { release() }, t.close)
	return t
}

func (t *holderTable) isEmpty() bool { return t.index.Len() == 0 }

// updateHolder ends the holder of holding and starts it again at since, unless it has the same charges as before.
func (t *holderTable) updateHolder(holding *api.Holding, since int64) {
	defer runtime.KeepAlive(t)
	id := ledger.GetHolderID(holding)
	tracked := t.findHolder(id)
	if t.encodeHolding(id, holding); tracked == nil || !bytes.Equal(tracked.encoded.Elements(), t.encoded) {
		t.removeHolder(tracked)
		tracked = offheap.New[trackedHolder](t.heap)
		tracked.encoded, tracked.since, tracked.hash = offheap.NewList(t.heap, t.encoded...), since, offheap.HashKey(id.ID)
		t.index.Insert(t.heap, tracked.hash, tracked)
	}
	tracked.scanNumber = t.scanNumber
}

// endHolder does nothing if id is not tracked.
func (t *holderTable) endHolder(id ledger.HolderID) {
	defer runtime.KeepAlive(t)
	t.removeHolder(t.findHolder(id))
}

// startScan precedes the calls of updateHolder for all holders that endUnscannedHolders must keep.
func (t *holderTable) startScan() { t.scanNumber++ }

func (t *holderTable) endUnscannedHolders() {
	defer runtime.KeepAlive(t)
	for _, tracked := range t.index.ListValues() {
		if tracked.scanNumber != t.scanNumber {
			t.removeHolder(tracked)
		}
	}
}

func (t *holderTable) findHolder(id ledger.HolderID) *trackedHolder {
	t.encoded = appendHolderID(t.encoded[:0], id)
	for tracked := range t.index.Lookup(offheap.HashKey(id.ID)) {
		if bytes.HasPrefix(tracked.encoded.Elements(), t.encoded) {
			return tracked
		}
	}
	return nil
}

// removeHolder does nothing for nil.
func (t *holderTable) removeHolder(tracked *trackedHolder) {
	if tracked == nil {
		return
	}
	t.visitCharges(string(tracked.encoded.Elements()), tracked.since)
	t.index.Remove(tracked.hash, tracked)
	tracked.encoded.Free(t.heap)
	offheap.Free(t.heap, tracked)
	t.heap.Reclaim()
}

func appendField(encoded []byte, text string) []byte {
	return append(binary.AppendUvarint(encoded, uint64(len(text))), text...)
}

func appendFlag(encoded []byte, isSet bool) []byte {
	if isSet {
		return append(encoded, 1)
	}
	return append(encoded, 0)
}

// appendHolderID appends an encoding that is no prefix of that of another id.
func appendHolderID(encoded []byte, id ledger.HolderID) []byte {
	return appendField(appendFlag(encoded, id.IsClaim), id.ID)
}

// encodeHolding sets t.encoded. Two holdings have the same encoding exactly if they have the same rows.
func (t *holderTable) encodeHolding(id ledger.HolderID, holding *api.Holding) {
	t.encoded = appendField(appendField(appendField(appendHolderID(t.encoded[:0], id), holding.Tenant), holding.Namespace), holding.Name)
	t.charges = appendCharges(t.charges[:0], holding)
	slices.SortFunc(t.charges, compareCharges)
	for index := range t.charges {
		held := &t.charges[index]
		hasNewLocation := index == 0 || held.location != t.charges[index-1].location
		if t.encoded = appendFlag(t.encoded, hasNewLocation); hasNewLocation {
			t.encoded = appendField(appendField(appendField(t.encoded, held.location.node), held.location.pool), held.location.device)
		}
		t.encoded = binary.LittleEndian.AppendUint64(binary.AppendUvarint(t.encoded, t.internResource(held.resource)), math.Float64bits(held.amount))
	}
}

func compareCharges(a, b charge) int {
	return cmp.Or(
		strings.Compare(a.location.node, b.location.node), strings.Compare(a.location.pool, b.location.pool), strings.Compare(a.location.device, b.location.device),
		cmp.Compare(a.resource.kind, b.resource.kind), strings.Compare(a.resource.name, b.resource.name), strings.Compare(a.resource.unit, b.resource.unit),
		cmp.Compare(a.amount, b.amount),
	)
}

func (t *holderTable) internResource(resource chargeResource) uint64 {
	index, isKnown := t.resourceIndexes[resource]
	if !isKnown {
		resource.name = strings.Clone(resource.name)
		index, t.resources = uint64(len(t.resources)), append(t.resources, resource)
		t.resourceIndexes[resource] = index
	}
	return index
}

// visitCharges decodes a result of encodeHolding. The rows share its memory.
func (t *holderTable) visitCharges(encoded string, since int64) {
	readBytes := func(count int) (text string) {
		text, encoded = encoded[:count], encoded[count:]
		return text
	}
	readFlag := func() bool { return readBytes(1)[0] != 0 }
	readNumber := func() int {
		number, length := binary.Uvarint([]byte(encoded[:min(len(encoded), binary.MaxVarintLen64)]))
		readBytes(length)
		return int(number)
	}
	readField := func() string { return readBytes(readNumber()) }
	row := &t.row
	if *row = (Interval{}); readFlag() {
		row.Claim = readField()
	} else {
		row.Pod = readField()
	}
	row.Tenant, row.Namespace, row.Name = readField(), readField(), readField()
	for encoded != "" {
		if readFlag() {
			row.Node, row.Pool, row.Device = readField(), readField(), readField()
		}
		resource := &t.resources[readNumber()]
		row.Kind, row.Resource, row.Unit = string(resource.kind), resource.name, resource.unit
		row.Amount, row.StartTime = math.Float64frombits(binary.LittleEndian.Uint64([]byte(readBytes(8)))), since
		t.visitEnded(row)
	}
}
