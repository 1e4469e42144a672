package recording

import (
	"encoding/binary"
	"fmt"
	"iter"
	"time"

	"github.com/klauspost/compress/s2"
	"k8s.io/apimachinery/pkg/watch"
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

// record is one entry of the log of a kind.
type record struct {
	recordType      watch.EventType
	revision        int64
	receivedAt      time.Time
	namespace, name string
	// object is a result of commit.EncodeObject, or empty for a deletion.
	object []byte
}

// kindLog holds records in revision order. A copy of it is an immutable view of those appended so far.
type kindLog struct {
	compressedBlocks [][]byte
	openBlock        []byte
}

// appendRecord returns by how many bytes the log has grown. That is negative if a block was compressed.
func (l *kindLog) appendRecord(next record) int {
	previousBytes := len(l.openBlock)
	var receivedAt int64
	if !next.receivedAt.IsZero() {
		receivedAt = next.receivedAt.UnixNano()
	}
	l.openBlock = binary.AppendVarint(binary.AppendVarint(l.openBlock, next.revision), receivedAt)
	for _, field := range [][]byte{[]byte(next.recordType), []byte(next.namespace), []byte(next.name), next.object} {
		l.openBlock = append(binary.AppendVarint(l.openBlock, int64(len(field))), field...)
	}
	if len(l.openBlock) < blockBytes {
		return len(l.openBlock) - previousBytes
	}
	block := append([]byte(nil), s2.EncodeBetter(nil, l.openBlock)...)
	l.compressedBlocks, l.openBlock = append(l.compressedBlocks, block), nil
	return len(block) - previousBytes
}

// iterateRecords yields the index and the content of each record up to maxRevision.
func (l kindLog) iterateRecords(maxRevision int64) iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		var index int
		for blockIndex := range len(l.compressedBlocks) + 1 {
			for reader := l.openReader(blockIndex); len(reader) > 0; index++ {
				if next := reader.readRecord(); next.revision > maxRevision || !yield(index, next) {
					return
				}
			}
		}
	}
}

func (l kindLog) openReader(blockIndex int) blockReader {
	if blockIndex == len(l.compressedBlocks) {
		return l.openBlock
	}
	block, err := s2.Decode(nil, l.compressedBlocks[blockIndex])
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
