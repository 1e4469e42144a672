// Package codec has the encodings that results, version maps and checkpoint files share. Every decoder returns an
// error for malformed input, and allocates in proportion to the input's size.
package codec

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrMalformed reports input that no encoder of this package wrote.
var ErrMalformed = errors.New("malformed or truncated encoding")

// AppendInt appends a non-negative value as a varint.
func AppendInt[T int | int64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendUints appends each of values as a varint.
func AppendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends value with its length.
func AppendBytes[T []byte | ~string](buffer []byte, value T) []byte {
	return append(AppendInt(buffer, len(value)), value...)
}

// AppendVersions appends strictly ascending positive versions as a count and varint differences.
func AppendVersions(buffer []byte, versions []int64) []byte {
	buffer = AppendInt(buffer, len(versions))
	previous := int64(0)
	for _, version := range versions {
		buffer = AppendInt(buffer, version-previous)
		previous = version
	}
	return buffer
}

// Decoder reads what the Append functions wrote. After an error its methods return zero values.
type Decoder struct {
	data   []byte
	failed bool
}

// NewDecoder returns a decoder of data.
func NewDecoder(data []byte) *Decoder { return &Decoder{data: data} }

// Fail makes Finish return ErrMalformed.
func (d *Decoder) Fail() { d.data, d.failed = nil, true }

// Finish returns ErrMalformed if a read failed or input is left.
func (d *Decoder) Finish() error {
	if d.failed || len(d.data) > 0 {
		return ErrMalformed
	}
	return nil
}

// HasMore reports whether input is left.
func (d *Decoder) HasMore() bool { return len(d.data) > 0 }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.data) }

// ReadUint reads a varint.
func (d *Decoder) ReadUint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.data = d.data[size:]
	return value
}

// ReadInt reads a varint from 0 to 2^63-1.
func (d *Decoder) ReadInt() int64 {
	value := d.ReadUint()
	if value > math.MaxInt64 {
		d.Fail()
		return 0
	}
	return int64(value)
}

// ReadCount reads the length of a list whose items take at least one byte each.
func (d *Decoder) ReadCount() int {
	count := d.ReadUint()
	if count > uint64(len(d.data)) {
		d.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes reads what AppendBytes wrote. The result aliases the input.
func (d *Decoder) ReadBytes() []byte { return d.ReadFixed(d.ReadUint()) }

// ReadFixed reads size bytes. The result aliases the input.
func (d *Decoder) ReadFixed(size uint64) []byte {
	if size > uint64(len(d.data)) {
		d.Fail()
		return nil
	}
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

// ReadVersions reads what AppendVersions wrote.
func (d *Decoder) ReadVersions() []int64 {
	version := int64(0)
	return ReadList(d, func() int64 {
		next := version + d.ReadInt()
		if next <= version {
			d.Fail()
		}
		version = next
		return version
	})
}

// ReadList reads a count and that many items. An empty list is nil.
func ReadList[T any](d *Decoder, readItem func() T) []T {
	count := d.ReadCount()
	if count == 0 {
		return nil
	}
	items := make([]T, count)
	for index := 0; index < count && !d.failed; index++ {
		items[index] = readItem()
	}
	return items
}
