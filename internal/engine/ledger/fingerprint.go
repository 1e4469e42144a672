package ledger

import (
	"hash/maphash"
	"math/bits"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// fingerprint stands for the key of an object, and is never zero. Its seeds differ between processes, so input cannot be
// chosen to collide, and 127 bits make a collision by chance less likely than a hardware fault.
type fingerprint [2]uint64

var fingerprintSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func newFingerprint(key action.Key) (hashes fingerprint) {
	for index, seed := range fingerprintSeeds {
		if key.Scope == "" {
			hashes[index] = maphash.String(seed, key.Name) + uint64(key.Kind)
		} else {
			hashes[index] = maphash.Comparable(seed, key)
		}
	}
	hashes[1] |= 1
	return hashes
}

// fingerprintSet is a hash set with linear probing. A lookup takes one cache miss, and a Go map's takes three, which
// doubled the time of an unchanged snapshot.
type fingerprintSet struct {
	// slots has at least one zero element, unless it is empty.
	slots []fingerprint
	count int
}

// reserve makes space for count more elements, at a load of at most 80%.
func (s *fingerprintSet) reserve(count int) {
	if (s.count+count)*5 <= len(s.slots)*4 {
		return
	}
	previous := s.slots
	s.slots = make([]fingerprint, max((s.count+count)*3/2+1, 2*len(previous)))
	for _, element := range previous {
		if element != (fingerprint{}) {
			*s.findSlot(element) = element
		}
	}
}

func (s *fingerprintSet) getStart(element fingerprint) uint64 {
	index, _ := bits.Mul64(element[0], uint64(len(s.slots)))
	return index
}

// prefetch loads what findSlot reads first for each of elements.
func (s *fingerprintSet) prefetch(p *store.Prefetcher, elements []fingerprint) {
	for _, element := range elements {
		start := s.getStart(element)
		store.PrefetchSlice(p, s.slots[start:min(start+4, uint64(len(s.slots)))])
	}
	p.Flush()
}

// findSlot returns the slot that has element, or else the empty one where it belongs.
func (s *fingerprintSet) findSlot(element fingerprint) *fingerprint {
	index := s.getStart(element)
	for s.slots[index] != element && s.slots[index] != (fingerprint{}) {
		index++
		if index == uint64(len(s.slots)) {
			index = 0
		}
	}
	return &s.slots[index]
}

// add must follow a reserve that includes it.
func (s *fingerprintSet) add(element fingerprint) (isNew bool) {
	slot := s.findSlot(element)
	if *slot == element {
		return false
	}
	*slot = element
	s.count++
	return true
}

func (s *fingerprintSet) has(element fingerprint) bool { return *s.findSlot(element) == element }
