package ledger

import (
	"encoding/binary"
	"iter"
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
)

// packedAmounts is action.Amounts without pointers. Each amount is an 8-byte value, a 2-byte name length and the
// name, in the order of the names. Equal lists have equal encodings.
type packedAmounts string

const packedHeaderBytes = 10

// all iterates over the names and values.
func (p packedAmounts) all() iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		for rest := string(p); len(rest) >= packedHeaderBytes; {
			header := unsafe.Slice(unsafe.StringData(rest), packedHeaderBytes)
			end := packedHeaderBytes + int(binary.LittleEndian.Uint16(header[8:]))
			if !yield(rest[packedHeaderBytes:end], int64(binary.LittleEndian.Uint64(header))) {
				return
			}
			rest = rest[end:]
		}
	}
}

// get returns the value of name, 0 if it is not listed.
func (p packedAmounts) get(name string) int64 {
	for listedName, value := range p.all() {
		if listedName == name {
			return value
		}
	}
	return 0
}

// unpack returns the amounts, whose names alias p.
func (p packedAmounts) unpack() action.Amounts {
	var amounts action.Amounts
	for name, value := range p.all() {
		amounts = append(amounts, action.Amount{Name: name, Value: value})
	}
	return amounts
}

// countPackedBytes returns the length of the packed form of amounts.
func countPackedBytes(amounts action.Amounts) int {
	count := packedHeaderBytes * len(amounts)
	for index := range amounts {
		count += len(amounts[index].Name)
	}
	return count
}

// packer is a reusable buffer for packing amounts.
type packer []byte

// pack encodes amounts. The result is valid until the next call.
func (p *packer) pack(amounts action.Amounts) packedAmounts {
	buffer := (*p)[:0]
	for _, amount := range amounts {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(amount.Value))
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(amount.Name)))
		buffer = append(buffer, amount.Name...)
	}
	*p = buffer
	return packedAmounts(unsafe.String(unsafe.SliceData(buffer), len(buffer)))
}
