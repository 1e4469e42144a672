package recording

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// blockBytes is the uncompressed size at which a block ends. Objects of one kind repeat each other, so a block has many.
const blockBytes = 1 << 20

// The types of records that are no events.
const (
	// typeListed is an object of a list at the record's revision.
	typeListed watch.EventType = "LISTED"
	// typeCleared removes every object, because the kind's definition has changed.
	typeCleared watch.EventType = "CLEARED"
)

// record is one entry of a recordLog.
type record struct {
	recordType      watch.EventType
	revision        int64
	receivedAt      time.Time
	namespace, name string
	// object is a result of commit.EncodeObject, or empty for a deletion.
	object []byte
}

func encodeEvent(event commit.Event) record {
	encoded := record{recordType: event.Type, revision: event.Revision, receivedAt: event.ReceivedAt, namespace: event.Object.GetNamespace(), name: event.Object.GetName()}
	if event.Type != watch.Deleted {
		encoded.object = commit.EncodeObject(event.Object)
	}
	return encoded
}

func (r record) decodeEvent(kind *commit.Kind) commit.Event {
	event := commit.Event{Kind: kind, Type: r.recordType, Revision: r.revision, ReceivedAt: r.receivedAt}
	if event.Type == watch.Deleted {
		event.Object = kind.NewObject()
		event.Object.SetNamespace(r.namespace)
		event.Object.SetName(r.name)
	} else {
		event.Object = commit.DecodeObject(kind, r.object)
	}
	return event
}

// appendTo is the inverse of blockReader.readRecord.
func (r record) appendTo(buffer []byte) []byte {
	var receivedAt int64
	if !r.receivedAt.IsZero() {
		receivedAt = r.receivedAt.UnixNano()
	}
	buffer = binary.AppendVarint(binary.AppendVarint(buffer, r.revision), receivedAt)
	for _, field := range [][]byte{[]byte(r.recordType), []byte(r.namespace), []byte(r.name), r.object} {
		buffer = appendField(buffer, field)
	}
	return buffer
}

func appendField(buffer, field []byte) []byte {
	return append(binary.AppendVarint(buffer, int64(len(field))), field...)
}

// codec is safe for concurrent use. Its zero value allocates nothing until a block is compressed.
type codec struct {
	once    sync.Once
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

func (c *codec) initialize() *codec {
	c.once.Do(func() {
		// The options are valid. With a concurrency of 1, neither starts a goroutine.
		c.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(blockBytes))
		c.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	})
	return c
}

// recordLog holds records in revision order. A copy of it is an immutable view of those appended so far.
type recordLog struct {
	compressedBlocks [][]byte
	openBlock        []byte
}

// appendRecord returns by how many bytes the log has grown. That is negative if a block was compressed.
func (l *recordLog) appendRecord(c *codec, next record) int {
	previousBytes := len(l.openBlock)
	l.openBlock = next.appendTo(l.openBlock)
	if len(l.openBlock) < blockBytes {
		return len(l.openBlock) - previousBytes
	}
	return len(l.openBlock) - previousBytes + l.compressOpenBlock(c)
}

// compressOpenBlock returns by how many bytes the log has grown.
func (l *recordLog) compressOpenBlock(c *codec) int {
	previousBytes := len(l.openBlock)
	block := slices.Clone(c.initialize().encoder.EncodeAll(l.openBlock, nil))
	l.compressedBlocks, l.openBlock = append(l.compressedBlocks, block), nil
	return len(block) - previousBytes
}

// iterateRecords yields the index and the content of each record up to maxRevision.
func (l recordLog) iterateRecords(c *codec, maxRevision int64) iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		var index int
		for blockIndex := range len(l.compressedBlocks) + 1 {
			for reader := l.openReader(c, blockIndex); len(reader) > 0; index++ {
				if next := reader.readRecord(); next.revision > maxRevision || !yield(index, next) {
					return
				}
			}
		}
	}
}

func (l recordLog) openReader(c *codec, blockIndex int) blockReader {
	if blockIndex == len(l.compressedBlocks) {
		return l.openBlock
	}
	block, err := c.initialize().decoder.DecodeAll(l.compressedBlocks[blockIndex], nil)
	if err != nil {
		panic(fmt.Sprintf("recording: decompress block %d: %v", blockIndex, err))
	}
	return block
}

// blockReader is the unread part of a block.
type blockReader []byte

func (r *blockReader) readRecord() (next record) {
	next.revision = r.readInteger()
	if receivedAt := r.readInteger(); receivedAt != 0 {
		next.receivedAt = time.Unix(0, receivedAt)
	}
	next.recordType, next.namespace, next.name = watch.EventType(r.readBytes()), string(r.readBytes()), string(r.readBytes())
	next.object = r.readBytes()
	return next
}

func (r *blockReader) readInteger() int64 {
	value, length := binary.Varint(*r)
	*r = (*r)[length:]
	return value
}

func (r *blockReader) readBytes() (field []byte) {
	length := r.readInteger()
	field, *r = (*r)[:length], (*r)[length:]
	return field
}
