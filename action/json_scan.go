package action

import (
	"encoding/binary"
	"math"
	"math/bits"
	"regexp"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/go-faster/jx"
)

// The functions of this file locate the tokens of a line of JSON. They pass the offset by value, which keeps it in
// a register and makes them faster than a decoder object: see journal/action-encodings.md. Escape sequences
// and the description of syntax errors are left to jx.

// invalidOffset is returned after a syntax error. It is past the end of every line, where no token is found.
const invalidOffset = math.MaxInt32

// peekByte returns 0 past the end of line.
func peekByte(line []byte, offset int) byte {
	if uint(offset) < uint(len(line)) {
		return line[offset]
	}
	return 0
}

func skipSpace(line []byte, offset int) int {
	const spaceSet uint64 = 1<<' ' | 1<<'\t' | 1<<'\r' | 1<<'\n'
	for uint(offset) < uint(len(line)) && line[offset] <= ' ' && spaceSet>>line[offset]&1 != 0 {
		offset++
	}
	return offset
}

// findFirstItem enters the object or array that opens at offset. If that is empty, it returns the offset after it.
func findFirstItem(line []byte, offset int, closer byte) (next int, hasItem bool) {
	offset = skipSpace(line, offset+1)
	if peekByte(line, offset) == closer {
		return offset + 1, false
	}
	return offset, true
}

// findNextItem continues after the item that ends at offset.
func findNextItem(line []byte, offset int, closer byte) (next int, hasItem bool) {
	switch offset = skipSpace(line, offset); peekByte(line, offset) {
	case ',':
		return skipSpace(line, offset+1), true
	case closer:
		return offset + 1, false
	default:
		return invalidOffset, false
	}
}

// scanKey returns the key of the object member at offset, and the offset of its value.
func scanKey(line []byte, offset int) (key string, next int) {
	key, offset = scanString(line, offset)
	offset = skipSpace(line, offset)
	if peekByte(line, offset) != ':' {
		return "", invalidOffset
	}
	return key, skipSpace(line, offset+1)
}

// scanString returns the string at offset, which aliases line unless it has an escape sequence.
func scanString(line []byte, offset int) (text string, next int) {
	if peekByte(line, offset) != '"' {
		return "", invalidOffset
	}
	// The loops stop at the next quote, backslash or control character.
	end := offset + 1
	for end <= len(line)-8 {
		word := binary.LittleEndian.Uint64(line[end : end+8 : end+8])
		// A byte below 0x80 gets its high bit from a subtraction only if it is less than what is subtracted. Flipping
		// bit 1 makes a quote the next value after the control characters.
		borrows := ((word ^ 2*eachByte) - 0x21*eachByte) | ((word ^ '\\'*eachByte) - eachByte)
		if matches := borrows &^ word & (0x80 * eachByte); matches != 0 {
			end += bits.TrailingZeros64(matches) / 8
			break
		}
		end += 8
	}
	for ; end < len(line); end++ {
		if line[end] == '"' {
			return unsafe.String(&line[offset+1], end-offset-1), end + 1
		} else if line[end] == '\\' || line[end] < ' ' {
			break
		}
	}
	return scanEscapedString(line, offset)
}

func scanEscapedString(line []byte, offset int) (text string, next int) {
	raw, err := jx.DecodeBytes(line[offset:]).Raw()
	if err == nil {
		text, err = jx.DecodeBytes(raw).Str()
	}
	if err != nil {
		return "", invalidOffset
	}
	if strings.ContainsRune(text, utf8.RuneError) && hasLoneSurrogate(raw) {
		text += encodedSurrogate
	}
	return text, offset + len(raw)
}

// encodedSurrogate makes validation refuse a string in which jx has replaced a lone surrogate with U+FFFD.
const encodedSurrogate = "\xed\xa0\x80"

// escapePattern matches one escape sequence or surrogate pair. Its group is a surrogate outside a pair.
var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)|\\.`)

func hasLoneSurrogate(quoted []byte) bool {
	for {
		match := escapePattern.FindSubmatchIndex(quoted)
		if match == nil || match[2] >= 0 {
			return match != nil
		}
		quoted = quoted[match[1]:]
	}
}

// scanInteger reads a JSON number of at most 18 digits, which cannot overflow. It reports false for anything else.
func scanInteger(line []byte, start int) (value int64, next int, isInteger bool) {
	const maxDigits = 18
	for next = start; uint(next) < uint(len(line)) && line[next]-'0' <= 9; next++ {
		value = 10*value + int64(line[next]-'0')
	}
	digitCount, following := next-start, peekByte(line, next)
	isInteger = digitCount == 1 || digitCount > 1 && digitCount <= maxDigits && line[start] != '0'
	return value, next, isInteger && following != '.' && following != 'e' && following != 'E'
}

const nullLiteral = "null"

func isNull(line []byte, offset int) bool { return hasLiteral(line, offset, nullLiteral) }

func hasLiteral(line []byte, offset int, literal string) bool {
	return offset <= len(line)-len(literal) && string(line[offset:offset+len(literal)]) == literal
}
