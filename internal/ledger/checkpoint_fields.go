package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// recordTag is the first field of a checkpoint record. The values are stored.
type recordTag int64

const (
	tagEnd recordTag = iota + 1
	tagLedger
	tagDefinitions
	tagClaim
	tagPod
	tagPool
	tagDevice
	tagCounter
	tagEntry
	tagReportedNamespace
	tagForeignWrite
	tagForeignObject
	tagPlacement
	tagListing
	tagListedClaim
)

// fieldWriter appends the fields of checkpoint records to a buffer.
type fieldWriter struct{ buffer []byte }

func (w *fieldWriter) writeIntegers(values ...int64) {
	for _, value := range values {
		w.buffer = binary.AppendUvarint(w.buffer, uint64(value))
	}
}

func (w *fieldWriter) writeFlags(flags ...bool) {
	for _, flag := range flags {
		if w.buffer = append(w.buffer, 0); flag {
			w.buffer[len(w.buffer)-1] = 1
		}
	}
}

func (w *fieldWriter) writeStrings(texts ...string) {
	for _, text := range texts {
		w.buffer = append(binary.AppendUvarint(w.buffer, uint64(len(text))), text...)
	}
}

func (w *fieldWriter) writeAmounts(amounts packedAmounts) {
	for name, value := range amounts.all() {
		w.writeStrings(name)
		w.writeIntegers(value)
	}
	w.writeStrings("")
}

func (w *fieldWriter) writeRepublish(republish *api.Republish) {
	w.writeStrings(string(republish.Effect), republish.Actor, republish.Device)
	w.writeIntegers(republish.Version, republish.Before, republish.After)
}

// fieldReader reads the fields of one frame. After the first error, every read returns a zero value.
type fieldReader struct {
	rest    []byte
	err     error
	amounts action.Amounts
	packer  packer
}

func (r *fieldReader) fail(format string, arguments ...any) {
	if r.err == nil {
		r.rest, r.err = nil, fmt.Errorf(format, arguments...)
	}
}

func (r *fieldReader) readBounded(limit uint64) uint64 {
	value, length := binary.Uvarint(r.rest)
	if length <= 0 || value > limit {
		r.fail("record has a truncated integer, or one above %d", limit)
		return 0
	}
	r.rest = r.rest[length:]
	return value
}

func (r *fieldReader) readInteger() int64 { return int64(r.readBounded(math.MaxInt64)) }

func (r *fieldReader) readOrdinal() uint32 { return uint32(r.readBounded(math.MaxUint32)) }

func (r *fieldReader) readFlag() bool { return r.readBounded(1) == 1 }

func (r *fieldReader) readBytes(maxLength uint64) []byte {
	length := int(r.readBounded(maxLength))
	if length > len(r.rest) {
		r.fail("record has a string of %d bytes, but its frame has %d left", length, len(r.rest))
		return nil
	}
	data := r.rest[:length]
	r.rest = r.rest[length:]
	return data
}

// readString returns a string that aliases the frame.
func (r *fieldReader) readString() string {
	data := r.readBytes(action.MaxNameBytes)
	return unsafe.String(unsafe.SliceData(data), len(data))
}

func (r *fieldReader) readInterned() string { return store.Intern(r.readString()) }

// readAmounts returns amounts that are valid until the next call.
func (r *fieldReader) readAmounts() packedAmounts {
	r.amounts = r.amounts[:0]
	for name := r.readString(); name != ""; name = r.readString() {
		if len(r.amounts) > 0 && name <= r.amounts[len(r.amounts)-1].Name {
			r.fail("amount %q is not in name order", name)
			return ""
		}
		r.amounts = append(r.amounts, action.Amount{Name: name, Value: r.readInteger()})
	}
	return r.packer.pack(r.amounts)
}

func (r *fieldReader) readRepublish() api.Republish {
	return api.Republish{
		Effect: api.RepublishEffect(r.readInterned()), Actor: r.readInterned(), Device: r.readInterned(),
		Version: r.readInteger(), Before: r.readInteger(), After: r.readInteger(),
	}
}
