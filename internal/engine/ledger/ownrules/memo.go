package ownrules

import (
	"encoding/binary"
	"hash/maphash"
)

// fingerprint stands for the inputs of a group, and is never zero. Its seeds differ between processes, so input cannot
// be chosen to collide, and 127 bits make a collision by chance less likely than a hardware fault.
type fingerprint [2]uint64

const fingerprintBytes = 16

var fingerprintSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func newFingerprint(encoded []byte) fingerprint {
	return fingerprint{maphash.Bytes(fingerprintSeeds[0], encoded), maphash.Bytes(fingerprintSeeds[1], encoded) | 1}
}

func (f fingerprint) appendTo(encoded []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, f[0]), f[1])
}

// The bounds on the length of a memo. The largest takes 1.3 MB.
const (
	minMemoLength = 1 << 6
	maxMemoLength = 1 << 15
)

// memoEntry has the outcome of a group, or the exemptions of a content.
type memoEntry struct {
	inputs fingerprint
	outcome
	exempt uint64
}

// memo is a hash table with linear probing, which forgets everything once it is full.
type memo struct {
	// The length of entries is a power of two, and at most half of them are in use.
	entries []memoEntry
	count   int
}

// findSlot returns the entry of inputs, or else the empty one where it belongs.
func (m *memo) findSlot(inputs fingerprint) *memoEntry {
	for index := inputs[0]; ; index++ {
		if entry := &m.entries[index&uint64(len(m.entries)-1)]; entry.inputs == inputs || entry.inputs[1] == 0 {
			return entry
		}
	}
}

// ensureEntry returns the entry of inputs. After a miss the caller must set its value, before the next call.
func (m *memo) ensureEntry(inputs fingerprint) (entry *memoEntry, isHit bool) {
	if 2*m.count >= len(m.entries) {
		m.makeSpace()
	}
	entry = m.findSlot(inputs)
	if entry.inputs == inputs {
		return entry, true
	}
	m.count++
	entry.inputs = inputs
	return entry, false
}

func (m *memo) makeSpace() {
	previous := m.entries
	if len(previous) == maxMemoLength {
		clear(m.entries)
		m.count = 0
		return
	}
	m.entries = make([]memoEntry, max(2*len(previous), minMemoLength))
	for _, entry := range previous {
		if entry.inputs[1] != 0 {
			*m.findSlot(entry.inputs) = entry
		}
	}
}
