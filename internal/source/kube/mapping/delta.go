package mapping

import (
	"cmp"
	"encoding/binary"
)

// A delta expresses data as literals and as copies from a template or from earlier data. It is a sequence of a literal's length,
// the literal, a copy's length and the copy's distance, as varints. It may end after a literal. The distance 0 repeats the last one,
// which at first is the template's length.
//
// The replicas of a workload differ in a few short fields. The dictionaries of s2 and zstd need tables of 32 KiB or more for each
// template, which is larger than what a small workload saves.

const (
	// maxDeltaInputBytes bounds the data and the template, so that a position fits deltaEncoder.positions.
	maxDeltaInputBytes = 16 << 10
	minCopyBytes       = 4
	// A new distance takes more bytes, and the next copy then often needs another one.
	newDistancePenalty = 3
	positionHashBits   = 12
)

// deltaEncoder reuses its buffers.
type deltaEncoder struct {
	// positions has, for a hash of minCopyBytes bytes, where they last occurred in window.
	positions     [1 << positionHashBits]uint16
	window, delta []byte
}

func hashPrefix(data []byte) uint32 {
	return binary.LittleEndian.Uint32(data) * 2654435761 >> (32 - positionHashBits)
}

func countCommonBytes(earlier, later []byte) (count int) {
	for count < len(later) && earlier[count] == later[count] {
		count++
	}
	return count
}

// encodeDelta returns a result that is valid until the next call.
func (e *deltaEncoder) encodeDelta(template, data []byte) []byte {
	e.window, e.delta = append(append(e.window[:0], template...), data...), e.delta[:0]
	clear(e.positions[:])
	window, literalStart, lastDistance := e.window, len(template), len(template)
	for position := 0; position+minCopyBytes <= len(window); position++ {
		slot := &e.positions[hashPrefix(window[position:])]
		hashedDistance := position - int(*slot)
		*slot = uint16(position)
		if position < literalStart {
			continue
		}
		// After a field of equal length, the last copy continues.
		var length, distance, encodedDistance int
		if lastDistance > 0 {
			length, distance = countCommonBytes(window[position-lastDistance:], window[position:]), lastDistance
		}
		if count := countCommonBytes(window[position-hashedDistance:], window[position:]); hashedDistance > 0 && count >= max(length, minCopyBytes)+newDistancePenalty {
			length, distance, encodedDistance = count, hashedDistance, hashedDistance
		}
		if length >= minCopyBytes {
			e.appendLiteral(window[literalStart:position])
			e.delta = binary.AppendUvarint(binary.AppendUvarint(e.delta, uint64(length)), uint64(encodedDistance))
			literalStart, lastDistance = position+length, distance
		}
	}
	e.appendLiteral(window[literalStart:])
	return e.delta
}

func (e *deltaEncoder) appendLiteral(literal []byte) {
	e.delta = append(binary.AppendUvarint(e.delta, uint64(len(literal))), literal...)
}

// decodeDelta returns the first byteCount bytes of the data of delta.
func decodeDelta(template, delta []byte, byteCount int) []byte {
	readInteger := func() int {
		value, length := binary.Uvarint(delta)
		delta = delta[length:]
		return int(value)
	}
	data := make([]byte, byteCount)
	for position, distance := 0, len(template); position < byteCount; {
		length := readInteger()
		position += copy(data[position:], delta[:length])
		if delta = delta[length:]; position == byteCount {
			break
		}
		end := min(position+readInteger(), byteCount)
		// A copy can span both sources, and overlap its own output.
		for distance = cmp.Or(readInteger(), distance); position < end; {
			if start := position - distance; start < 0 {
				position += copy(data[position:end], template[len(template)+start:])
			} else {
				position += copy(data[position:end], data[start:position])
			}
		}
	}
	return data
}
