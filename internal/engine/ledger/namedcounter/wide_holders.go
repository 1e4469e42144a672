package namedcounter

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// One action can evaluate every counter of a holder, and each evaluation reads the counter's holders. Decoding them whole
// would take time in the square of their charges.

// minWideHolderBytes is the size of a record from which searching its charges is faster than decoding them.
const minWideHolderBytes = 1024

// chargeOffsets caches, for each wide holder that was read, the offset of each charge in its record, and then that of their end.
type chargeOffsets struct{ byRecord map[handle][]uint32 }

// SetHeap implements records.Container.
func (*chargeOffsets) SetHeap(*offheap.Heap) {}

// Reclaim implements records.Container. Afterwards a handle can be that of another record.
func (c *chargeOffsets) Reclaim(bool) { c.byRecord = nil }

// CountBytes implements records.Container.
func (*chargeOffsets) CountBytes() int64 { return 0 }

// readHolderOf is readHolder, but may leave out the charges on other counters than target.
func (s *Set) readHolderOf(target, record handle, buffer *holderBuffer) *holder {
	if record == 0 || len(s.holders.GetValue(record)) < minWideHolderBytes {
		return s.readHolder(record, buffer)
	}
	value, offsets := s.holders.GetValue(record), s.ensureChargeOffsets(record, buffer)
	key, last := action.Charge{Family: s.counters.Get(target).getFamily(), Counter: s.getName(target)}, len(offsets)-1
	index, found := slices.BinarySearchFunc(offsets[:last], key, func(offset uint32, key action.Charge) int {
		reader := records.NewReader(value[offset:])
		return compareCharges(action.Charge{Family: readFamily(&reader), Counter: reader.ReadString()}, key)
	})
	header, charge, provenance := records.NewReader(value), records.NewReader(value[offsets[index]:]), records.NewReader(value[offsets[last]:])
	buffer.readHeader(s.holders.GetKey(record), &header)
	if found {
		buffer.readCharge(&charge)
	}
	if err := buffer.readProvenance(&provenance); err != nil {
		panic(err)
	}
	return &buffer.holder
}

func (s *Set) ensureChargeOffsets(record handle, buffer *holderBuffer) []uint32 {
	if offsets, found := s.chargeOffsets.byRecord[record]; found {
		return offsets
	}
	value := s.holders.GetValue(record)
	reader := records.NewReader(value)
	offsets := make([]uint32, buffer.readHeader("", &reader)+1)
	for index := range offsets {
		if index > 0 {
			buffer.readCharge(&reader)
		}
		offsets[index] = uint32(len(value) - reader.CountRemainingBytes())
	}
	store.Put(&s.chargeOffsets.byRecord, record, offsets)
	return offsets
}
