package action

import (
	"encoding/binary"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// varintContinuation is set in every byte of a varint but the last.
	varintContinuation = 0x80
	// eachByte times a byte repeats it through a 64-bit word.
	eachByte = 0x0101010101010101
)

// readVarint returns the varint at offset and the offset after it, which is negative if it is malformed. Up to 8
// bytes, no branch depends on its length, which the processor could not predict.
func readVarint(data []byte, offset int) (value uint64, next int) {
	if offset+8 <= len(data) {
		word := binary.LittleEndian.Uint64(data[offset : offset+8 : offset+8])
		if lastBytes := ^word & (varintContinuation * eachByte); lastBytes != 0 {
			word &= lastBytes ^ (lastBytes - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x0fffffff | word>>32<<28, offset + bits.TrailingZeros64(lastBytes)/8 + 1
		}
	}
	value, size := protowire.ConsumeVarint(data[offset:])
	if size < 0 {
		return 0, -1
	}
	return value, offset + size
}
