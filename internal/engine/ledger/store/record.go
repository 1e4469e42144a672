package store

import (
	"encoding/binary"
	"math"
	"unsafe"
)

const (
	// hasLongLengths is the keyLength of a record whose text starts with a 2-byte key length and a 4-byte value length.
	hasLongLengths  = math.MaxUint8
	longLengthBytes = 6
)

// Record is a Header, which must not contain pointers, followed in memory by the bytes of a key and a value.
// It must not be copied.
type Record[H any] struct {
	keyLength, valueLength uint8
	// generation is that of the arena when the record was added.
	generation uint8
	// Flags belongs to the caller, as Header does, where it would cost four bytes. It is 0 in a new record.
	Flags  uint8
	Header H
}

// getLayout returns the offset of the key in the record, and the lengths of the key and the value.
func (r *Record[H]) getLayout() (offset, keyLength, valueLength int) {
	if r.keyLength != hasLongLengths {
		return int(unsafe.Sizeof(*r)), int(r.keyLength), int(r.valueLength)
	}
	return decodeLongLengths(unsafe.Pointer(r), int(unsafe.Sizeof(*r)))
}

func decodeLongLengths(record unsafe.Pointer, start int) (offset, keyLength, valueLength int) {
	lengths := (*[longLengthBytes]byte)(unsafe.Add(record, start))
	return start + longLengthBytes, int(binary.LittleEndian.Uint16(lengths[:])), int(binary.LittleEndian.Uint32(lengths[2:]))
}

// Key returns the key. The string aliases the arena: it is valid until the record is reclaimed.
func (r *Record[H]) Key() string {
	offset, keyLength, _ := r.getLayout()
	return unsafe.String((*byte)(unsafe.Add(unsafe.Pointer(r), offset)), keyLength)
}

// Value returns the value, which aliases the arena as the key does.
func (r *Record[H]) Value() string {
	offset, keyLength, valueLength := r.getLayout()
	return unsafe.String((*byte)(unsafe.Add(unsafe.Pointer(r), offset+keyLength)), valueLength)
}

// CountBytes returns the size of the record.
func (r *Record[H]) CountBytes() int64 { return int64(r.countWords()) * wordBytes }

func (r *Record[H]) countWords() int {
	_, keyLength, valueLength := r.getLayout()
	return countRecordWords[H](keyLength, valueLength)
}

func needsLongLengths(keyLength, valueLength int) bool {
	return max(keyLength, valueLength) >= hasLongLengths
}

// countRecordWords returns a size that keeps the next record aligned.
func countRecordWords[H any](keyLength, valueLength int) int {
	byteCount, alignment := int(unsafe.Sizeof(Record[H]{}))+keyLength+valueLength, max(int(unsafe.Alignof(Record[H]{})), wordBytes)
	if needsLongLengths(keyLength, valueLength) {
		byteCount += longLengthBytes
	}
	return (byteCount + alignment - 1) &^ (alignment - 1) / wordBytes
}

// setText writes the key and the value of a record that has wordCount words.
func (r *Record[H]) setText(key, value string, wordCount int) {
	text := unsafe.Slice((*byte)(unsafe.Pointer(r)), wordCount*wordBytes)[unsafe.Sizeof(*r):]
	r.keyLength = uint8(len(key))
	r.valueLength = uint8(len(value))
	if needsLongLengths(len(key), len(value)) {
		r.keyLength = hasLongLengths
		binary.LittleEndian.PutUint16(text, uint16(len(key)))
		binary.LittleEndian.PutUint32(text[2:], uint32(len(value)))
		text = text[longLengthBytes:]
	}
	copy(text[copy(text, key):], value)
}
