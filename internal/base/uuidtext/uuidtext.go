// Package uuidtext converts between a lowercase hyphenated UUID and its bytes, eight digits at a time.
package uuidtext

import (
	"encoding/binary"
	"unsafe"
)

// The lengths of the two forms.
const (
	PackedBytes = 16
	TextBytes   = 36
)

// eachByte times a byte repeats it through a 64-bit word.
const eachByte = 0x0101010101010101

// Pack reports whether text has the only form that Unpack restores. If not, the contents of packed are arbitrary.
func Pack(packed *[PackedBytes]byte, text string) (isUUID bool) {
	if len(text) != TextBytes || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return false
	}
	order, digits := binary.BigEndian, (*[TextBytes]byte)(unsafe.Pointer(unsafe.StringData(text)))
	var mismatch uint64
	for index, word := range [...]uint64{
		order.Uint64(digits[0:]),
		uint64(order.Uint32(digits[9:]))<<32 | uint64(order.Uint32(digits[14:])),
		uint64(order.Uint32(digits[19:]))<<32 | uint64(order.Uint32(digits[24:])),
		order.Uint64(digits[28:]),
	} {
		value := parseHexDigits(word)
		mismatch |= formatHexDigits(value) ^ word
		order.PutUint32(packed[4*index:], value)
	}
	return mismatch == 0
}

// Unpack is the inverse of Pack.
func Unpack(text *[TextBytes]byte, packed *[PackedBytes]byte) {
	order := binary.BigEndian
	high, low := order.Uint64(packed[:8]), order.Uint64(packed[8:])
	second, third := formatHexDigits(uint32(high)), formatHexDigits(uint32(low>>32))
	order.PutUint64(text[0:], formatHexDigits(uint32(high>>32)))
	order.PutUint32(text[9:], uint32(second>>32))
	order.PutUint32(text[14:], uint32(second))
	order.PutUint32(text[19:], uint32(third>>32))
	order.PutUint32(text[24:], uint32(third))
	order.PutUint64(text[28:], formatHexDigits(uint32(low)))
	text[8], text[13], text[18], text[23] = '-', '-', '-', '-'
}

// formatHexDigits returns the eight lowercase hexadecimal digits of value, one in each byte.
func formatHexDigits(value uint32) uint64 {
	nibbles := uint64(value)
	nibbles = (nibbles<<16 | nibbles) & 0x0000ffff0000ffff
	nibbles = (nibbles<<8 | nibbles) & 0x00ff00ff00ff00ff
	nibbles = (nibbles<<4 | nibbles) & (0x0f * eachByte)
	isLetter := (nibbles + 6*eachByte) >> 4 & eachByte
	return nibbles + '0'*eachByte + isLetter*('a'-'0'-10)
}

// parseHexDigits is the inverse of formatHexDigits. Its result for any other input is arbitrary.
func parseHexDigits(digits uint64) uint32 {
	nibbles := (digits + 9*(digits>>6&eachByte)) & (0x0f * eachByte)
	nibbles = (nibbles>>4 | nibbles) & 0x00ff00ff00ff00ff
	nibbles = (nibbles>>8 | nibbles) & 0x0000ffff0000ffff
	return uint32(nibbles>>16 | nibbles)
}
