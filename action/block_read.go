package action

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/uuidtext"
)

var errMalformedBlock = errors.New("the action block is malformed")

var blockReaderPool = sync.Pool{New: func() any { return &blockReader{decompressor: newStreamDecompressor()} }}

// DecodeBlock is the inverse of AppendBlock. It checks the structure of data but does not validate the actions
// again. The actions do not alias data.
func DecodeBlock(data []byte) ([]Action, error) {
	buffer := BlockBuffer{actions: slab[Action]{items: []Action{}}}
	return buffer.Decode(data, BlockBase{})
}

// BlockBuffer is the memory of one decoded block, which a later block can reuse. The zero value is empty.
type BlockBuffer struct {
	arena   arena
	actions slab[Action]
	text    []byte
}

// Decode is the inverse of base.AppendBlock. It overwrites the actions of the preceding call, with all their strings
// and lists.
func (b *BlockBuffer) Decode(data []byte, base BlockBase) ([]Action, error) {
	input := stream{data: data}
	header, err := readBlockHeader(&input)
	if err != nil {
		return nil, err
	}
	r := blockReaderPool.Get().(*blockReader)
	if err := r.startBlock(header, &input); err != nil {
		return nil, err
	}
	b.arena.resetSlabs()
	b.actions.reset(header.actionCount)
	b.text = slices.Grow(b.text[:0], header.stringBytes)[:header.stringBytes]
	r.arena = &b.arena
	r.setBase(base)
	r.output = stream{data: b.text}
	actions := b.actions.allocateItems(header.actionCount)
	for index := range actions {
		r.readAction(&actions[index])
	}
	if !r.codes.isConsumed() || !r.text.isConsumed() || !r.random.isConsumed() || !r.output.isConsumed() {
		return nil, errMalformedBlock
	}
	clear(r.table)
	r.arena, r.random, r.output = nil, stream{}, stream{}
	r.resetContext()
	blockReaderPool.Put(r)
	return actions, nil
}

// Invalidate destroys the decoded actions, so that code which has kept one gives wrong results at once.
func (b *BlockBuffer) Invalidate() {
	b.arena.resetSlabs()
	b.actions.reset(0)
	for index := range b.text {
		b.text[index] = '?'
	}
}

// MeasureBytes returns the memory of the buffer, besides that of infrequent bodies.
func (b *BlockBuffer) MeasureBytes() int {
	byteCount := int(unsafe.Sizeof(*b)) + cap(b.text) + b.actions.measureBytes()
	for _, measured := range b.arena.listSlabs() {
		byteCount += measured.measureBytes()
	}
	return byteCount
}

// MeasureBlock returns the number of actions in a block and about its size before compression, without decoding it.
// Both are 0 for a malformed block.
func MeasureBlock(data []byte) (actionCount, uncompressedBytes int) {
	header, _ := readBlockHeader(&stream{data: data})
	return header.actionCount, header.stringBytes + header.codeBytes
}

// HasFormat5Fields reports whether an action in a valid block sets a field that release 0.2.0 lacks.
func HasFormat5Fields(data []byte) bool { return data[0] > baseBlockFormatVersion }

// HasFormat6Fields is HasFormat5Fields for release 0.3.0.
func HasFormat6Fields(data []byte) bool { return data[0] > release030BlockFormatVersion }

type blockHeader struct {
	version                             uint64
	actionCount, stringBytes, codeBytes int
}

// readBlockHeader bounds every count by codeBytes, which blockReader.startBlock checks before it allocates.
func readBlockHeader(input *stream) (header blockHeader, err error) {
	header.version = input.readUnsigned()
	if header.version < oldestBlockFormatVersion || header.version > blockFormatVersion {
		return blockHeader{}, codec.NewVersionError("action block", header.version, blockFormatVersion)
	}
	header.actionCount = input.readCount(maxBlockStreamBytes)
	header.stringBytes = input.readCount(maxBlockStreamBytes)
	header.codeBytes = input.readCount(maxBlockStreamBytes)
	for index := 0; header.version == oldestBlockFormatVersion && index < obsoleteHeaderFieldCount; index++ {
		input.readUnsigned()
	}
	if input.isMalformed || header.actionCount > header.codeBytes || header.stringBytes > header.codeBytes*MaxNameBytes {
		return blockHeader{}, errMalformedBlock
	}
	return header, nil
}

// stream is a cursor that returns zero values once isMalformed is set.
type stream struct {
	data        []byte
	offset      int
	isMalformed bool
}

func (s *stream) markMalformed() { s.isMalformed, s.offset = true, len(s.data) }

func (s *stream) isConsumed() bool { return !s.isMalformed && s.offset == len(s.data) }

func (s *stream) readUnsigned() uint64 {
	if offset := s.offset; uint(offset) < uint(len(s.data)) && s.data[offset] < varintContinuation {
		s.offset++
		return uint64(s.data[offset])
	}
	value, next := readVarint(s.data, s.offset)
	s.offset = next
	if next < 0 {
		s.markMalformed()
	}
	return value
}

// readCount reads an integer that must not exceed limit.
func (s *stream) readCount(limit int) int {
	count := s.readUnsigned()
	if count > uint64(limit) {
		s.markMalformed()
		return 0
	}
	return int(count)
}

func (s *stream) takeBytes(count int) []byte {
	if count > len(s.data)-s.offset {
		s.markMalformed()
		return nil
	}
	s.offset += count
	return s.data[s.offset-count : s.offset]
}

// readBytes reads a length and that many bytes.
func (s *stream) readBytes() []byte { return s.takeBytes(s.readCount(len(s.data))) }

type blockReader struct {
	*arena
	blockContext
	decompressor        streamDecompressor
	codes, text, random stream
	// output is the memory of the decoded strings.
	output        stream
	table         []string
	formatVersion uint64
}

func (r *blockReader) startBlock(header blockHeader, input *stream) error {
	random := input.readBytes()
	// The capacity of r.codes includes the text that followed it.
	data, err := r.decompressor.appendStreams(r.codes.data[:0], input)
	if err != nil || len(data) < header.codeBytes {
		return cmp.Or(err, errMalformedBlock)
	}
	r.codes, r.text, r.random = stream{data: data[:header.codeBytes]}, stream{data: data[header.codeBytes:]}, stream{data: random}
	r.table = append(r.table[:0], predefinedStrings...)
	r.formatVersion = header.version
	return nil
}

func (r *blockReader) readAction(a *Action) {
	flags := r.codes.readUnsigned()
	kind := unpackKind(flags)
	if !kind.isValid() {
		r.codes.markMalformed()
		return
	}
	a.Cluster = r.cluster
	if flags&flagNewCluster != 0 {
		a.Cluster = r.readString(&r.cluster)
	}
	a.PrevVersion = r.version
	if flags&flagUnlinked != 0 {
		a.PrevVersion += protowire.DecodeZigZag(r.codes.readUnsigned())
	}
	r.version = a.PrevVersion + int64(r.codes.readUnsigned())
	r.time += protowire.DecodeZigZag(r.random.readUnsigned())
	a.Version, a.Time, a.ActorInferred, a.Replayed = r.version, r.time, flags&flagActorInferred != 0, flags&flagReplayed != 0
	a.Actor = r.readString(&r.actors[kind])
	a.Tenant = r.readString(&r.tenant)
	r.readMessage(kindTable[kind].schema, r.allocateBody(&a.Body, kind))
}

func (r *blockReader) readString(previous *string) string {
	switch code := r.codes.readUnsigned(); {
	case code == codeEmpty:
		return ""
	case code == codePrevious:
	case code < codeFirstReference:
		*previous = r.readNewString(code, *previous)
		r.table = append(r.table, *previous)
	case code-codeFirstReference < uint64(len(r.table)):
		*previous = r.table[code-codeFirstReference]
	default:
		r.codes.markMalformed()
	}
	return *previous
}

func (r *blockReader) readNewString(code uint64, previous string) string {
	if code == codeUUID {
		packed, text := r.random.takeBytes(uuidtext.PackedBytes), r.output.takeBytes(uuidtext.TextBytes)
		if len(packed) == uuidtext.PackedBytes && len(text) == uuidtext.TextBytes {
			uuidtext.Unpack((*[uuidtext.TextBytes]byte)(text), (*[uuidtext.PackedBytes]byte)(packed))
		}
		return aliasString(text)
	}
	prefix := r.tenant
	if code == codeAfterPrevious {
		prefix = previous[:r.codes.readCount(len(previous))]
	}
	suffix := r.text.takeBytes(r.codes.readCount(len(r.text.data)))
	text := r.output.takeBytes(len(prefix) + len(suffix))
	copy(text[copy(text, prefix):], suffix)
	return aliasString(text)
}

func (r *blockReader) readMessage(s *schema, message unsafe.Pointer) {
	var sparseFields uint64
	if sparseCount := s.countFields(r.formatVersion) - s.denseCount; sparseCount > 0 {
		sparseFields = uint64(r.codes.readCount(1<<sparseCount - 1))
	}
	for remaining := s.listStoredFields(sparseFields); remaining != 0; remaining &= remaining - 1 {
		f := &s.fields[bits.TrailingZeros64(remaining)]
		switch value := f.getAddress(message); f.valueType {
		case typeString:
			*(*string)(value) = r.readString(r.getPrevious(f, 0))
		case typeInt:
			*(*int)(value) = int(r.codes.readUnsigned())
		case typeBool:
			*(*bool)(value) = r.codes.readUnsigned() != 0
		default:
			// Each item has a code.
			if count := r.codes.readCount(len(r.codes.data) - r.codes.offset); count > 0 {
				r.readList(f, value, count)
			}
		}
	}
}

func (r *blockReader) readList(f *field, list unsafe.Pointer, count int) {
	switch f.valueType {
	case typeStrings:
		items := r.strings.allocateItemsInto(list, count)
		for index := range items {
			items[index] = r.readString(r.getPrevious(f, index))
		}
	case typeAmounts:
		amounts := r.amounts.allocateItemsInto(list, count)
		for index := range amounts {
			amounts[index] = Amount{r.readString(r.getPrevious(f, index)), unpackAmount(r.codes.readUnsigned())}
		}
	case typeLabels:
		labels := r.labels.allocateItemsInto(list, count)
		for index := range labels {
			labels[index] = Label{r.readString(r.getPrevious(f, 2*index)), r.readString(r.getPrevious(f, 2*index+1))}
		}
	case typeBodies:
		objects := r.bodies.allocateItemsInto(list, count)
		for index := range objects {
			r.readNestedBody(&objects[index], f.items.container)
		}
	default:
		for range count {
			r.readMessage(f.items, f.extend(r.arena, list))
		}
	}
}

func (r *blockReader) readNestedBody(object *Body, container containers) {
	kind := Kind(r.codes.readCount(int(kindCount)))
	if !kind.isValid() || kind.checkContainer(container) != nil {
		r.codes.markMalformed()
		return
	}
	r.readMessage(kindTable[kind].schema, r.allocateBody(object, kind))
}
