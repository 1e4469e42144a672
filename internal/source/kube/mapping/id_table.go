package mapping

// minSlotCount is the size of the index of a new idTable.
const minSlotCount = 16

// idTable gives each of its values a 32-bit ID, and finds them by a hash of their key. The values contain their keys, so an entry
// takes a third of the memory of one in a Go map.
type idTable[Value any] struct {
	// values is indexed by ID, and nil at each of freeIDs.
	values  []*Value
	freeIDs []uint32
	// slots is a hash table with linear probing. Its length is a power of two.
	slots []idSlot
}

type idSlot struct {
	hash uint32
	// number is the ID plus 1, or 0 in an empty slot.
	number uint32
}

func (t *idTable[Value]) getMask() uint32 { return uint32(len(t.slots) - 1) }

// findValue returns the value with hash that hasKey accepts, or nil.
func (t *idTable[Value]) findValue(hash uint32, hasKey func(*Value) bool) *Value {
	for index := hash & t.getMask(); len(t.slots) > 0 && t.slots[index].number != 0; index = (index + 1) & t.getMask() {
		if slot := t.slots[index]; slot.hash == hash && hasKey(t.values[slot.number-1]) {
			return t.values[slot.number-1]
		}
	}
	return nil
}

// addValue returns the ID of value, which can be that of a removed one.
func (t *idTable[Value]) addValue(hash uint32, value *Value) (id uint32) {
	if len(t.freeIDs) > 0 {
		id, t.freeIDs = t.freeIDs[len(t.freeIDs)-1], t.freeIDs[:len(t.freeIDs)-1]
		t.values[id] = value
	} else {
		id, t.values = uint32(len(t.values)), append(t.values, value)
	}
	if previous := t.slots; 4*len(t.values) > 3*len(previous) {
		t.slots = make([]idSlot, max(minSlotCount, 2*len(previous)))
		for _, slot := range previous {
			if slot.number != 0 {
				t.insertSlot(slot)
			}
		}
	}
	t.insertSlot(idSlot{hash, id + 1})
	return id
}

func (t *idTable[Value]) insertSlot(slot idSlot) {
	index := slot.hash & t.getMask()
	for t.slots[index].number != 0 {
		index = (index + 1) & t.getMask()
	}
	t.slots[index] = slot
}

// removeValue needs the hash with which id was added.
func (t *idTable[Value]) removeValue(hash, id uint32) {
	t.values[id], t.freeIDs = nil, append(t.freeIDs, id)
	mask := t.getMask()
	emptyIndex := hash & mask
	for t.slots[emptyIndex].number != id+1 {
		emptyIndex = (emptyIndex + 1) & mask
	}
	// Each later slot of the run moves back if its probe passes the empty one.
	for index := (emptyIndex + 1) & mask; t.slots[index].number != 0; index = (index + 1) & mask {
		if (index-t.slots[index].hash)&mask >= (index-emptyIndex)&mask {
			t.slots[emptyIndex], emptyIndex = t.slots[index], index
		}
	}
	t.slots[emptyIndex] = idSlot{}
}
