package format

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
)

// Reader reads records, and no byte after the last. After the first error, every read returns a zero value.
type Reader struct {
	input  io.Reader
	buffer bytes.Buffer
	// rest is the unread part of the current chunk.
	rest    []byte
	err     error
	amounts action.Amounts
	packer  amount.Packer
}

// NewReader reads the start of a checkpoint.
func NewReader(input io.Reader) *Reader {
	r := &Reader{input: input}
	header := r.read(len(Magic) + 4)
	if r.err != nil {
		return r
	}
	if !bytes.HasPrefix(header, []byte(Magic)) {
		r.Fail("input does not start with the magic number %q", Magic)
	} else if version := binary.LittleEndian.Uint32(header[len(Magic):]); version != Version {
		r.err = codec.NewVersionError("ledger", version, Version)
	}
	return r
}

// read returns the next count bytes, which are valid until the next call. It allocates only as the input delivers.
func (r *Reader) read(count int) []byte {
	r.buffer.Reset()
	if _, r.err = io.CopyN(&r.buffer, r.input, int64(count)); r.err == nil {
		return r.buffer.Bytes()
	}
	if errors.Is(r.err, io.EOF) {
		r.err = io.ErrUnexpectedEOF
	}
	return nil
}

// GetError returns the first error.
func (r *Reader) GetError() error { return r.err }

// Fail records an error, unless there is one.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.err == nil {
		r.rest = nil
		r.err = fmt.Errorf(format, arguments...)
	}
}

// ReadTag starts the next record. It invalidates what earlier reads returned.
func (r *Reader) ReadTag() Tag {
	if len(r.rest) == 0 && r.err == nil {
		r.readChunk()
	}
	return Tag(r.ReadInteger())
}

func (r *Reader) readChunk() {
	header := r.read(chunkHeaderBytes)
	if r.err != nil {
		return
	}
	length := binary.LittleEndian.Uint32(header)
	if length > maxChunkBytes {
		r.Fail("chunk length %d exceeds the limit of %d", length, maxChunkBytes)
		return
	}
	r.rest = r.read(int(length))
}

// ReadBounded reads an integer of at most limit.
func (r *Reader) ReadBounded(limit uint64) uint64 {
	value, length := binary.Uvarint(r.rest)
	if length <= 0 || value > limit {
		r.Fail("record has a truncated integer, or one above %d", limit)
		return 0
	}
	r.rest = r.rest[length:]
	return value
}

// ReadInteger reads a non-negative integer.
func (r *Reader) ReadInteger() int64 { return int64(r.ReadBounded(math.MaxInt64)) }

// ReadStamp reads an integer that may be negative.
func (r *Reader) ReadStamp() int64 { return int64(r.ReadBounded(math.MaxUint64)) }

// ReadUint32 reads an integer below 2^32.
func (r *Reader) ReadUint32() uint32 { return uint32(r.ReadBounded(math.MaxUint32)) }

// ReadFlag reads a flag.
func (r *Reader) ReadFlag() bool { return r.ReadBounded(1) == 1 }

func (r *Reader) readBytes(maxLength uint64) []byte {
	length := int(r.ReadBounded(maxLength))
	if length > len(r.rest) {
		r.Fail("record has a string of %d bytes, but its chunk has %d left", length, len(r.rest))
		return nil
	}
	data := r.rest[:length]
	r.rest = r.rest[length:]
	return data
}

// ReadString reads a name. It aliases the chunk.
func (r *Reader) ReadString() string { return aliasString(r.readBytes(action.MaxNameBytes)) }

// ReadLongString is ReadString without the limit of a name's length.
func (r *Reader) ReadLongString() string { return aliasString(r.readBytes(maxChunkBytes)) }

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// ReadCopy reads a name that may be kept.
func (r *Reader) ReadCopy() string { return strings.Clone(r.ReadString()) }

// ReadAmounts returns amounts that are valid until the next call.
func (r *Reader) ReadAmounts() amount.Packed {
	r.amounts = r.amounts[:0]
	for name := r.ReadString(); name != ""; name = r.ReadString() {
		if len(r.amounts) > 0 && name <= r.amounts[len(r.amounts)-1].Name {
			r.Fail("amount %q is not in name order", name)
			return ""
		}
		r.amounts = append(r.amounts, action.Amount{Name: name, Value: r.ReadInteger()})
	}
	return r.packer.Pack(r.amounts)
}

// ReadRepublish reads a republish, whose Version is a stamp.
func (r *Reader) ReadRepublish() api.Republish {
	return api.Republish{
		Effect: api.RepublishEffect(r.ReadCopy()), Actor: r.ReadCopy(), Device: r.ReadCopy(),
		Version: r.ReadStamp(), Before: r.ReadInteger(), After: r.ReadInteger(),
	}
}

// ReadDefinitions reads the rest of a TagDefinitions record. The actions alias the chunk.
func (r *Reader) ReadDefinitions() []*action.Action {
	actions, err := action.ParseStoredBinary(r.readBytes(maxChunkBytes))
	if err != nil {
		r.Fail("definitions: %w", err)
		return nil
	}
	definitions := make([]*action.Action, len(actions))
	for index := range actions {
		definitions[index] = &actions[index]
	}
	return definitions
}

// ReadCoverageGap reads the rest of a TagCoverageGap record.
func (r *Reader) ReadCoverageGap() action.CoverageGap {
	gap := action.CoverageGap{Reason: strings.Clone(r.ReadLongString())}
	for count := r.ReadInteger(); count > 0 && r.err == nil; count-- {
		gap.Rules = append(gap.Rules, r.ReadCopy())
	}
	return gap
}
