package action

import "encoding/binary"

// The block format is described in docs/formats/action-block.md.

const (
	blockFormatVersion = 2
	// maxBlockFieldBytes bounds the decompressed field stream of a block.
	maxBlockFieldBytes = 1 << 30
)

// A string is stored as one code: empty, a UUID, or a number whose low bit tells a literal from a reference.
const (
	codeEmpty = iota
	codeUUID
	codeFirstNumbered
)

// predefinedStrings are the first entries of every block's string table.
var predefinedStrings = []string{
	"cpu", "memory", "pods", "ephemeral-storage", "nvidia.com/gpu", UnitBytes, UnitMilli, UnitCount,
	"kube-scheduler", "kube-controller-manager", "kubelet", "kubernetes.io/metadata.name", "plimsoll.io/tenant",
}

const (
	uuidBytes     = 16
	uuidTextBytes = 36
	hexDigits     = "0123456789abcdef"
	invalidDigit  = 0xff
)

// uuidDigitOffsets holds the offset of each byte's two digits in the text of a UUID.
var uuidDigitOffsets = [uuidBytes]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}

var hexDigitValues = func() (values [256]byte) {
	for index := range values {
		values[index] = invalidDigit
	}
	for value, digit := range hexDigits {
		values[digit] = byte(value)
	}
	return values
}()

// packUUID converts text to bytes if it is a lowercase hyphenated UUID, the only form that unpackUUID restores.
func packUUID(text string) (packed [uuidBytes]byte, isUUID bool) {
	if len(text) != uuidTextBytes || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return packed, false
	}
	var union byte
	for index, offset := range uuidDigitOffsets {
		high, low := hexDigitValues[text[offset]], hexDigitValues[text[offset+1]]
		packed[index] = high<<4 | low
		union |= high | low
	}
	return packed, union != invalidDigit
}

func unpackUUID(text *[uuidTextBytes]byte, packed *[uuidBytes]byte) {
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

const mebibyteBits = 20

// packAmount shortens a multiple of 2^20, as most amounts of memory are, and marks it in the lowest bit.
func packAmount(amount int64) uint64 {
	if amount%(1<<mebibyteBits) == 0 {
		return uint64(amount)>>mebibyteBits<<1 | 1
	}
	return uint64(amount) << 1
}

func unpackAmount(packed uint64) int64 { return int64(packed >> 1 << (packed & 1 * mebibyteBits)) }
