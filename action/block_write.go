package action

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
)

// AppendBlock appends valid actions in the compact form in which they are stored. The result depends only on actions.
func AppendBlock(dst []byte, actions []*Action) []byte {
	writer := blockWriterPool.Get().(*blockWriter)
	writer.reset(len(actions))
	for _, a := range actions {
		writer.writeMessage(actionSchema, unsafe.Pointer(a))
		writer.writeBody(a.Body)
	}
	clear(writer.recentStrings)
	dst = append(dst, blockFormatVersion)
	dst = binary.AppendUvarint(dst, uint64(len(actions)))
	dst = protowire.AppendBytes(dst, writer.uuids)
	dst = writer.compressor.EncodeAll(writer.fields, dst)
	blockWriterPool.Put(writer) // Not deferred: after a panic, recentStrings would corrupt the next block.
	return dst
}

// Bounds on the slot count of blockWriter.recentStrings.
const (
	minStringSlots = 1 << 9
	maxStringSlots = 1 << 13
)

type blockWriter struct {
	compressor *zstd.Encoder
	fields     []byte
	uuids      []byte
	// recentStrings is a direct-mapped cache of the string table. A string that it has lost is stored again.
	recentStrings []tableEntry
	stringCount   int
	version, time int64
}

type tableEntry struct {
	text  string
	index int
}

var blockWriterPool = sync.Pool{New: func() any {
	// The options are constant and valid. The container of a block checksums it.
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<18), zstd.WithAllLitEntropyCompression(true))
	return &blockWriter{compressor: compressor, recentStrings: make([]tableEntry, maxStringSlots)}
}}

func (w *blockWriter) reset(actionCount int) {
	w.fields, w.uuids, w.version, w.time = w.fields[:0], w.uuids[:0], 0, 0
	w.recentStrings = w.recentStrings[:min(max(minStringSlots, 8<<bits.Len(uint(actionCount))), maxStringSlots)]
	for index, text := range predefinedStrings {
		*w.findSlot(text) = tableEntry{text, index}
	}
	w.stringCount = len(predefinedStrings)
}

func (w *blockWriter) findSlot(text string) *tableEntry {
	return &w.recentStrings[xxh3.HashString(text)&uint64(len(w.recentStrings)-1)]
}

func (w *blockWriter) writeUnsigned(value uint64) { w.fields = binary.AppendUvarint(w.fields, value) }

func (w *blockWriter) writeDelta(previous *int64, value int64) {
	w.fields = binary.AppendVarint(w.fields, value-*previous)
	*previous = value
}

func (w *blockWriter) writeString(text string) {
	if text == "" {
		w.writeUnsigned(codeEmpty)
		return
	}
	slot := w.findSlot(text)
	if slot.text == text {
		w.writeUnsigned(codeFirstNumbered + uint64(slot.index)<<1)
		return
	}
	*slot = tableEntry{text, w.stringCount}
	w.stringCount++
	if packed, isUUID := packUUID(text); isUUID {
		w.writeUnsigned(codeUUID)
		w.uuids = append(w.uuids, packed[:]...)
		return
	}
	w.writeUnsigned(codeFirstNumbered + uint64(len(text))<<1 + 1)
	w.fields = append(w.fields, text...)
}

func (w *blockWriter) writeBody(body Body) {
	s, message := inspectBody(body)
	w.writeUnsigned(uint64(s.kind))
	w.writeMessage(s, message)
}

func (w *blockWriter) writeMessage(s *schema, message unsafe.Pointer) {
	for index := range s.fields {
		f := &s.fields[index]
		switch value := f.locate(message); f.valueType {
		case typeString:
			w.writeString(*(*string)(value))
		case typeVersion:
			w.writeDelta(&w.version, *(*int64)(value))
		case typePrevVersion:
			w.writeUnsigned(uint64(w.version - *(*int64)(value)))
		case typeTime:
			w.writeDelta(&w.time, *(*int64)(value))
		case typeInt:
			w.writeUnsigned(uint64(*(*int)(value)))
		case typeBool:
			w.writeUnsigned(protowire.EncodeBool(*(*bool)(value)))
		default:
			w.writeList(f, value)
		}
	}
}

func (w *blockWriter) writeList(f *field, list unsafe.Pointer) {
	w.writeUnsigned(uint64(countItems(list)))
	switch f.valueType {
	case typeStrings:
		for _, item := range *(*[]string)(list) {
			w.writeString(item)
		}
	case typeAmounts:
		for _, amount := range *(*[]Amount)(list) {
			w.writeString(amount.Name)
			w.writeUnsigned(packAmount(amount.Value))
		}
	case typeLabels:
		for _, label := range *(*[]Label)(list) {
			w.writeString(label.Key)
			w.writeString(label.Value)
		}
	case typeBodies:
		for _, object := range *(*[]Body)(list) {
			w.writeBody(object)
		}
	default:
		for index := range countItems(list) {
			w.writeMessage(f.items, f.locateItem(list, index))
		}
	}
}
