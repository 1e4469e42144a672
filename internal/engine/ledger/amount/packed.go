// Package amount stores lists of quantities without pointers.
package amount

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
)

// Packed is action.Amounts without pointers, in the order of the names. Equal lists have equal encodings.
//
// Each amount starts with a tag byte: the index of its name in commonNames, and the length of its value. If that index
// is 0, a 2-byte length and the name follow. The value is last, in little-endian order without high zero bytes.
type Packed string

const (
	nameCodeShift   = 4
	valueLengthMask = 1<<nameCodeShift - 1
	nameLengthBytes = 2
)

// commonNames has the resources that most pods request. A change of the list changes the size of a ledger, on which all
// nodes must agree, so it needs a new feature version.
var commonNames = [1 << (8 - nameCodeShift)]string{1: "cpu", 2: "memory", 3: "pods", 4: "ephemeral-storage", 5: "nvidia.com/gpu", 6: "amd.com/gpu"}

// findNameCode returns the index of name in commonNames, or 0.
func findNameCode(name string) byte {
	for code := byte(1); commonNames[code] != ""; code++ {
		if commonNames[code] == name {
			return code
		}
	}
	return 0
}

func countValueBytes(value int64) int { return (bits.Len64(uint64(value)) + 7) / 8 }

// cutFirst returns the first amount of a non-empty list, and the others.
func (p Packed) cutFirst() (name string, value int64, rest Packed) {
	tag, start := p[0], 1
	if name = commonNames[tag>>nameCodeShift]; name == "" {
		start += nameLengthBytes + (int(p[1]) | int(p[2])<<8)
		name = string(p[1+nameLengthBytes : start])
	}
	end := start + int(tag&valueLengthMask)
	for index := end - 1; index >= start; index-- {
		value = value<<8 | int64(p[index])
	}
	return name, value, p[end:]
}

// All iterates over the names and values.
func (p Packed) All() iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		for remaining := p; remaining != ""; {
			name, value, rest := remaining.cutFirst()
			if !yield(name, value) {
				return
			}
			remaining = rest
		}
	}
}

// Get returns the value of name, 0 if it is not listed.
func (p Packed) Get(name string) int64 {
	for listedName, value := range p.All() {
		if listedName == name {
			return value
		}
	}
	return 0
}

// CutThrough is Get, and also returns the amounts whose names sort after name.
func (p Packed) CutThrough(name string) (value int64, rest Packed) {
	for rest = p; rest != ""; {
		firstName, firstValue, others := rest.cutFirst()
		if firstName == name {
			return firstValue, others
		}
		if firstName > name {
			break
		}
		rest = others
	}
	return 0, rest
}

// Unpack returns the amounts, whose names may alias p.
func (p Packed) Unpack() action.Amounts {
	var amounts action.Amounts
	for name, value := range p.All() {
		amounts = append(amounts, action.Amount{Name: name, Value: value})
	}
	return amounts
}

// CountPackedBytes returns the length of the packed form of amounts.
func CountPackedBytes(amounts action.Amounts) int {
	count := len(amounts)
	for _, amount := range amounts {
		count += countValueBytes(amount.Value)
		if findNameCode(amount.Name) == 0 {
			count += nameLengthBytes + len(amount.Name)
		}
	}
	return count
}

// Packer is a reusable buffer for packing amounts.
type Packer []byte

// Pack encodes amounts. The result is valid until the next call.
func (p *Packer) Pack(amounts action.Amounts) Packed {
	buffer := (*p)[:0]
	for _, amount := range amounts {
		nameCode, valueLength := findNameCode(amount.Name), countValueBytes(amount.Value)
		buffer = append(buffer, nameCode<<nameCodeShift|byte(valueLength))
		if nameCode == 0 {
			buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(len(amount.Name))), amount.Name...)
		}
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(amount.Value))[:len(buffer)+valueLength]
	}
	*p = buffer
	return Packed(unsafe.String(unsafe.SliceData(buffer), len(buffer)))
}
