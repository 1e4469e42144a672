package action

import (
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
)

// AppendBlock appends valid actions in the compact form in which they are stored. The result depends only on actions.
func AppendBlock(dst []byte, actions []*Action) []byte {
	w := blockWriterPool.Get().(*blockWriter)
	w.startBlock()
	for _, a := range actions {
		body, message := w.writeKind(a.Body)
		w.writeHeader(a, body.kind)
		w.writeMessage(body, message)
	}
	block := binary.AppendUvarint(append(w.block[:0], blockFormatVersion), uint64(len(actions)))
	block = binary.AppendUvarint(block, uint64(w.stringBytes))
	block = binary.AppendUvarint(block, uint64(len(w.codes)))
	for _, count := range w.counts {
		block = binary.AppendUvarint(block, uint64(count))
	}
	block = protowire.AppendBytes(block, w.random)
	w.block = w.compressor.appendStreams(block, w.codes, w.text, len(actions))
	dst = append(dst, w.block...)

	w.table.reset()
	w.blockContext = blockContext{}
	blockWriterPool.Put(w) // Not deferred: after a panic, the writer's state would corrupt the next block.
	return dst
}

type blockWriter struct {
	blockContext
	compressor                 streamCompressor
	codes, text, random, block []byte
	table                      stringTable
	stringBytes                int
	counts                     slabCounts
}

var blockWriterPool = sync.Pool{New: func() any { return &blockWriter{compressor: newStreamCompressor()} }}

func (w *blockWriter) startBlock() {
	w.codes, w.text, w.random = w.codes[:0], w.text[:0], w.random[:0]
	w.stringBytes, w.counts = 0, slabCounts{}
	for _, text := range predefinedStrings {
		w.table.internString(text)
	}
}

// stringTable has the strings that a block can refer to.
type stringTable struct {
	strings []string
	// slots is a direct-mapped index of strings that fits the first-level CPU cache. A slot has an index plus 1 in
	// slotIndexMask, and bits of the string's hash above. A string whose slot is lost is stored again.
	slots [1 << 13]uint32
}

const slotIndexMask = 1<<20 - 1

// internString returns the index of text, or appends it.
func (t *stringTable) internString(text string) (index uint32, found bool) {
	hash := xxh3.HashString(text)
	slot, tag := &t.slots[hash%uint64(len(t.slots))], uint32(hash)&^slotIndexMask
	if index = (*slot ^ tag) - 1; uint(index) < uint(len(t.strings)) && t.strings[index] == text {
		return index, true
	}
	t.strings = append(t.strings, text)
	*slot = tag | uint32(len(t.strings))&slotIndexMask
	return 0, false
}

func (t *stringTable) reset() {
	t.strings = slices.Delete(t.strings, 0, len(t.strings))
	clear(t.slots[:])
}

func (w *blockWriter) writeCode(value uint64) { w.codes = binary.AppendUvarint(w.codes, value) }

func (w *blockWriter) writeKind(body Body) (*schema, unsafe.Pointer) {
	s, message := inspectBody(body)
	w.writeCode(uint64(s.kind))
	w.counts.add(s.slab, 1)
	return s, message
}

// writeHeader adds flags to the last code, which is kind.
func (w *blockWriter) writeHeader(a *Action, kind Kind) {
	flagsOffset := len(w.codes) - 1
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
	var isUUID bool
	if w.random, isUUID = appendPackedUUID(w.random, text); isUUID {
		w.codes = append(w.codes, codeUUID)
		return
	}
	code, prefixBytes := uint64(codeAfterPrevious), measureCommonPrefix(text, previous)
	if tenantBytes := measureCommonPrefix(text, w.tenant); tenantBytes > prefixBytes && tenantBytes == len(w.tenant) {
		code, prefixBytes = codeAfterTenant, tenantBytes
	}
	if w.writeCode(code); code == codeAfterPrevious {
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
	for index := range s.fields {
		f := &s.fields[index]
		switch value := f.getAddress(message); f.valueType {
		case typeString:
			w.writeString(*(*string)(value), w.getPrevious(f, 0))
		case typeInt:
			w.writeCode(uint64(*(*int)(value)))
		case typeBool:
			w.codes = append(w.codes, byte(protowire.EncodeBool(*(*bool)(value))))
		default:
			count := countItems(value)
			if w.writeCode(uint64(count)); count > 0 {
				w.counts.add(f.slab, count)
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
			w.writeMessage(w.writeKind(*(*Body)(item)))
		default:
			w.writeMessage(f.items, item)
		}
	}
}
