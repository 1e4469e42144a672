package ownrules

import (
	"encoding/binary"
	"hash/maphash"
	"unsafe"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// keyHashBytes makes the usual record of resultTable.unlisted 16 bytes. The seeds differ between processes, so input cannot be
// chosen to collide, and two of ten million subjects collide by chance with a probability of 2e-13.
const keyHashBytes = 11

type keyHash [keyHashBytes]byte

func (h *keyHash) compute(key string) string {
	binary.LittleEndian.PutUint64(h[:], maphash.String(fingerprintSeeds[0], key))
	var rest [8]byte
	binary.LittleEndian.PutUint64(rest[:], maphash.String(fingerprintSeeds[1], key))
	copy(h[8:], rest[:])
	return unsafe.String(&h[0], keyHashBytes)
}

// resultTable has the subjects of one kind that break or fail a rule.
type resultTable struct {
	// listed has the subjects of which the report.Tracker stores a condition. The listing budget bounds their number.
	listed records.Map[result]
	// unlisted has the others, which can be all subjects of a full ledger, so a record must be far smaller than its subject.
	// Its key is a keyHash, its value comes from appendUnlisted, and its flags are sweepMark at its last put.
	unlisted  store.Dictionary[struct{}]
	sweepMark uint8
}

func appendUnlisted(encoded []byte, stored result) []byte {
	encoded = binary.AppendUvarint(encoded, stored.broken)
	if stored.failed == 0 {
		return encoded
	}
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(encoded, stored.failed), stored.failedInputs)
}

func decodeUnlisted(value string) (stored result) {
	encoded := unsafe.Slice(unsafe.StringData(value), len(value))
	var byteCount int
	stored.broken, byteCount = binary.Uvarint(encoded)
	if encoded = encoded[byteCount:]; len(encoded) > 0 {
		stored.failed, byteCount = binary.Uvarint(encoded)
		stored.failedInputs = binary.LittleEndian.Uint64(encoded[byteCount:])
	}
	stored.unlisted = stored.broken | stored.failed
	return stored
}

func (t *resultTable) setHeap(heap *offheap.Heap) {
	t.listed.SetHeap(heap)
	t.unlisted.Heap = heap
}

func (t *resultTable) findUnlisted(key string) store.Handle {
	if t.unlisted.Len() == 0 {
		return 0
	}
	hashed := new(keyHash).compute(key)
	return t.unlisted.Find(store.HashKey(hashed), hashed)
}

// get returns the zero result for a subject that breaks and fails no rule.
func (t *resultTable) get(key string) result {
	if record := t.listed.Find(key); record != 0 {
		return *t.listed.Get(record)
	}
	if record := t.findUnlisted(key); record != 0 {
		return decodeUnlisted(t.unlisted.Get(record).Value())
	}
	return result{}
}

func (t *resultTable) has(key string) bool { return t.get(key) != result{} }

// put replaces the result of a subject, and reports whether the table needs a reclaim.
func (t *resultTable) put(key string, stored result) (hasGarbage bool) {
	if record := t.findUnlisted(key); record != 0 {
		t.removeUnlisted(record)
	}
	if (stored.broken|stored.failed)&^stored.unlisted != 0 {
		*t.listed.Get(t.listed.Ensure(key, result{})) = stored
		return false
	}
	if stored != (result{}) {
		hashed, value := new(keyHash).compute(key), appendUnlisted(make([]byte, 0, 2*binary.MaxVarintLen64+8), stored)
		t.unlisted.Get(t.unlisted.Insert(store.HashKey(hashed), struct{}{}, hashed, string(value))).Flags = t.sweepMark
	}
	record := t.listed.Find(key)
	if record != 0 {
		t.listed.Remove(record)
	}
	return record != 0
}

// removeUnlisted frees the record at once, so that a change of every result does not need the memory twice.
func (t *resultTable) removeUnlisted(record store.Handle) {
	t.unlisted.Remove(store.HashKey(t.unlisted.Get(record).Key()), record)
	t.unlisted.Reclaim(false)
}

// beginSweep must precede a put of every subject that exists, which finishSweep must follow.
func (t *resultTable) beginSweep() { t.sweepMark ^= 1 }

// finishSweep removes the unlisted subjects that had no put since beginSweep, and passes visit their results.
func (t *resultTable) finishSweep(visit func(removed result)) {
	var stale []store.Handle
	for handle, record := range t.unlisted.All() {
		if record.Flags != t.sweepMark {
			stale = append(stale, handle)
		}
	}
	for _, handle := range stale {
		visit(decodeUnlisted(t.unlisted.Get(handle).Value()))
		t.removeUnlisted(handle)
	}
}

func (t *resultTable) free() {
	t.listed.Free()
	t.unlisted.Free()
}

// countBytes decides where a ledger stops. For listed it must equal the count of release 0.3.0, whose result had the same size.
func (t *resultTable) countBytes() int64 { return t.listed.CountBytes() + t.unlisted.CountBytes() }
