package action

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/to-harbor/plimsoll/internal/base/uuidtext"
)

// AppendBlock appends valid actions in the compact form in which they are stored. The result depends only on actions.
func AppendBlock(dst []byte, actions []*Action) []byte { return BlockBase{}.AppendBlock(dst, actions) }

// AppendBlock is the function AppendBlock, but the result can be decoded only with base.
func (base BlockBase) AppendBlock(dst []byte, actions []*Action) []byte {
	w := blockWriterPool.Get().(*blockWriter)
	w.writeActions(base, actions, baseBlockFormatVersion)
	for w.needsLaterFormat {
		w.writeActions(base, actions, w.formatVersion+1)
	}
	block := binary.AppendUvarint(append(w.block[:0], byte(w.formatVersion)), uint64(len(actions)))
	block = binary.AppendUvarint(block, uint64(w.stringBytes))
	block = binary.AppendUvarint(block, uint64(len(w.codes)))
	block = protowire.AppendBytes(block, w.random)
	w.block = w.compressor.appendStreams(block, w.codes, w.text, len(actions))
	dst = append(dst, w.block...)
	blockWriterPool.Put(w) // Not deferred: after a panic, the writer's state would corrupt the next block.
	return dst
}

type blockWriter struct {
	blockContext
	compressor                 streamCompressor
	codes, text, random, block []byte
	table                      stringTable
	stringBytes                int
	formatVersion              uint64
	// needsLaterFormat reports that a message of the block sets a field that formatVersion lacks.
	needsLaterFormat bool
}

// writeActions fills the streams. It stops at the first action that formatVersion cannot store.
func (w *blockWriter) writeActions(base BlockBase, actions []*Action, formatVersion uint64) {
	w.startBlock()
	w.setBase(base)
	w.formatVersion, w.needsLaterFormat = formatVersion, false
	for _, a := range actions {
		body, message := inspectBody(a.Body)
		w.writeHeader(a, body.kind)
		w.writeMessage(body, message)
		if w.needsLaterFormat {
			break
		}
	}
	w.table.reset()
	w.resetContext()
}

var blockWriterPool = sync.Pool{New: func() any { return &blockWriter{compressor: newStreamCompressor(), table: newStringTable()} }}

func (w *blockWriter) startBlock() {
	w.codes, w.text, w.random = w.codes[:0], w.text[:0], w.random[:0]
	w.stringBytes = 0
}

// stringTable has the strings that a block can refer to.
type stringTable struct {
	strings []string
	// slots is a direct-mapped index of strings that fits the first-level CPU cache. A slot has an index plus 1 in
	// slotIndexMask, and bits of the string's hash above. A string whose slot is lost is stored again.
	slots [1 << 13]uint32
	// undoLog has the former values of the first slots that a block has written.
	undoLog []slotValue
}

type slotValue struct{ index, value uint32 }

// maxUndoCount is the number of writes from which copying all slots is faster than undoing them.
const maxUndoCount = 512

var initialStringTable = func() (t stringTable) {
	for _, text := range predefinedStrings {
		t.internString(text)
	}
	return t
}()

func newStringTable() stringTable {
	return stringTable{strings: slices.Clone(predefinedStrings), slots: initialStringTable.slots}
}

const slotIndexMask = 1<<20 - 1

// internString returns the index of text, or appends it.
func (t *stringTable) internString(text string) (index uint32, found bool) {
	hash := xxh3.HashString(text)
	slotIndex := uint32(hash % uint64(len(t.slots)))
	slot, tag := &t.slots[slotIndex], uint32(hash)&^slotIndexMask
	index = (*slot ^ tag) - 1
	if uint(index) < uint(len(t.strings)) && t.strings[index] == text {
		return index, true
	}
	if len(t.undoLog) < maxUndoCount {
		t.undoLog = append(t.undoLog, slotValue{slotIndex, *slot})
	}
	t.strings = append(t.strings, text)
	*slot = tag | uint32(len(t.strings))&slotIndexMask
	return 0, false
}

// reset leaves only predefinedStrings.
func (t *stringTable) reset() {
	t.strings = slices.Delete(t.strings, len(predefinedStrings), len(t.strings))
	if len(t.undoLog) == maxUndoCount {
		t.slots = initialStringTable.slots
	} else {
		for _, former := range slices.Backward(t.undoLog) {
			t.slots[former.index] = former.value
		}
	}
	t.undoLog = t.undoLog[:0]
}

func (w *blockWriter) writeCode(value uint64) { w.codes = binary.AppendUvarint(w.codes, value) }

func (w *blockWriter) writeHeader(a *Action, kind Kind) {
	flagsOffset := len(w.codes) // the flags are in the first byte of the varint
	code := packKind(kind)
	if a.Replayed {
		code, w.needsLaterFormat = code|flagReplayed, w.formatVersion == baseBlockFormatVersion
	}
	w.writeCode(code)
	var flags byte
	if a.Cluster != w.cluster {
		flags |= flagNewCluster
		w.writeString(a.Cluster, &w.cluster)
	}
	if a.ActorInferred {
		flags |= flagActorInferred
	}
	if a.PrevVersion != w.version {
		flags |= flagUnlinked
		w.writeCode(protowire.EncodeZigZag(a.PrevVersion - w.version))
	}
	w.codes[flagsOffset] |= flags
	w.writeCode(uint64(a.Version - a.PrevVersion))
	w.random = binary.AppendVarint(w.random, a.Time-w.time)
	w.version, w.time = a.Version, a.Time
	w.writeString(a.Actor, &w.actors[kind])
	w.writeString(a.Tenant, &w.tenant)
}

// writeString writes text relative to *previous, which it replaces unless it is empty.
func (w *blockWriter) writeString(text string, previous *string) {
	switch text {
	case "":
		w.codes = append(w.codes, codeEmpty)
		return
	case *previous:
		w.codes = append(w.codes, codePrevious)
		return
	}
	if index, found := w.table.internString(text); found {
		w.writeCode(codeFirstReference + uint64(index))
	} else {
		w.writeNewString(text, *previous)
	}
	*previous = text
}

func (w *blockWriter) writeNewString(text, previous string) {
	w.stringBytes += len(text)
	var packed [uuidtext.PackedBytes]byte
	if uuidtext.Pack(&packed, text) {
		w.random = append(w.random, packed[:]...)
		w.codes = append(w.codes, codeUUID)
		return
	}
	code, prefixBytes := uint64(codeAfterPrevious), measureCommonPrefix(text, previous)
	if tenantBytes := measureCommonPrefix(text, w.tenant); tenantBytes > prefixBytes && tenantBytes == len(w.tenant) {
		code, prefixBytes = codeAfterTenant, tenantBytes
	}
	w.writeCode(code)
	if code == codeAfterPrevious {
		w.writeCode(uint64(prefixBytes))
	}
	w.writeCode(uint64(len(text) - prefixBytes))
	w.text = append(w.text, text[prefixBytes:]...)
}

func measureCommonPrefix(a, b string) (byteCount int) {
	for byteCount < len(a) && byteCount < len(b) && a[byteCount] == b[byteCount] {
		byteCount++
	}
	return byteCount
}

func (w *blockWriter) writeMessage(s *schema, message unsafe.Pointer) {
	var sparseFields uint64
	for index := s.denseCount; index < len(s.fields); index++ {
		if !hasDefaultValue(&s.fields[index], message) {
			sparseFields |= 1 << (index - s.denseCount)
			w.needsLaterFormat = w.needsLaterFormat || index >= s.countFields(w.formatVersion)
		}
	}
	if s.denseCount < s.countFields(w.formatVersion) {
		w.writeCode(sparseFields)
	}
	for remaining := s.listStoredFields(sparseFields); remaining != 0; remaining &= remaining - 1 {
		f := &s.fields[bits.TrailingZeros64(remaining)]
		switch value := f.getAddress(message); f.valueType {
		case typeString:
			w.writeString(*(*string)(value), w.getPrevious(f, 0))
		case typeInt:
			w.writeCode(uint64(*(*int)(value)))
		case typeBool:
			w.codes = append(w.codes, byte(protowire.EncodeBool(*(*bool)(value))))
		default:
			count := countItems(value)
			w.writeCode(uint64(count))
			if count > 0 {
				w.writeList(f, value)
			}
		}
	}
}

func (w *blockWriter) writeList(f *field, list unsafe.Pointer) {
	for index := range countItems(list) {
		switch item := f.locateItem(list, index); f.valueType {
		case typeStrings:
			w.writeString(*(*string)(item), w.getPrevious(f, index))
		case typeAmounts:
			w.writeString((*Amount)(item).Name, w.getPrevious(f, index))
			w.writeCode(packAmount((*Amount)(item).Value))
		case typeLabels:
			w.writeString((*Label)(item).Key, w.getPrevious(f, 2*index))
			w.writeString((*Label)(item).Value, w.getPrevious(f, 2*index+1))
		case typeBodies:
			s, message := inspectBody(*(*Body)(item))
			w.writeCode(uint64(s.kind))
			w.writeMessage(s, message)
		default:
			w.writeMessage(f.items, item)
		}
	}
}
