package router

import (
	"bytes"
	"encoding/binary"
	"strings"
	"unsafe"

	"github.com/to-harbor/plimsoll/internal/base/uuidtext"
)

// An identifier or a display name is stored as it is, or in a shorter form after a marker. Valid text starts with neither
// marker, because it is UTF-8. Equal texts have equal encodings.
const (
	// packedMarker precedes the 16 bytes of a lower-case UUID, or a name with three characters of nameAlphabet in every two bytes.
	packedMarker = 0xff
	// escapeMarker precedes text that starts with a marker.
	escapeMarker = 0xfe

	uidBytes     = uuidtext.PackedBytes
	uidTextBytes = uuidtext.TextBytes
	// nameAlphabet has the characters of Kubernetes' object names. The first pads the last group.
	nameAlphabet = "\x00abcdefghijklmnopqrstuvwxyz0123456789-.:"
	nameBase     = uint16(len(nameAlphabet))
	// invalidDigit is a bit that no digit of nameAlphabet has.
	invalidDigit = 0x80
	// typicalIdentityBytes is the size of a buffer on the stack for an identifier, a name and a namespace.
	typicalIdentityBytes = 160
)

var nameValues = indexDigits(nameAlphabet)

func indexDigits(alphabet string) (values [256]uint8) {
	for character := range values {
		values[character] = invalidDigit
		if index := strings.IndexByte(alphabet, byte(character)); index >= 0 && character != 0 {
			values[character] = uint8(index)
		}
	}
	return values
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func escapeText(text string) string {
	if text != "" && text[0] >= escapeMarker {
		return string([]byte{escapeMarker}) + text
	}
	return text
}

func appendUnescaped(text []byte, encoded string) []byte {
	if encoded != "" && encoded[0] == escapeMarker {
		encoded = encoded[1:]
	}
	return append(text, encoded...)
}

func isPacked(encoded string) bool { return encoded != "" && encoded[0] == packedMarker }

// uidBuffer holds an encoded UUID.
type uidBuffer [1 + uidBytes]byte

// encodeID returns a string that is valid until the next call.
func (b *uidBuffer) encodeID(id string) string {
	if !uuidtext.Pack((*[uidBytes]byte)(b[1:]), id) {
		return escapeText(id)
	}
	b[0] = packedMarker
	return aliasString(b[:])
}

func appendID(text []byte, encoded string) []byte {
	if !isPacked(encoded) {
		return appendUnescaped(text, encoded)
	}
	var id [uidTextBytes]byte
	uuidtext.Unpack(&id, (*[uidBytes]byte)([]byte(encoded[1:])))
	return append(text, id[:]...)
}

// compareIDs orders encoded identifiers as their texts are ordered.
func compareIDs(a, b string) int {
	if isPacked(a) == isPacked(b) {
		return strings.Compare(a, b)
	}
	return bytes.Compare(appendID(make([]byte, 0, typicalIdentityBytes), a), appendID(make([]byte, 0, typicalIdentityBytes), b))
}

// textBuffer holds one identifier and one other text. What a method returns is valid until the next call.
type textBuffer struct {
	uid  uidBuffer
	text []byte
}

func countPackedNameBytes(name string) int { return 1 + (len(name)+2)/3*2 }

// countEncodedBytes returns the length of an encoded identifier and an encoded name, which are valid UTF-8.
func countEncodedBytes(id, name string) int {
	var uid uidBuffer
	var union uint8
	for index := range len(name) {
		union |= nameValues[name[index]]
	}
	if union&invalidDigit != 0 {
		return len(uid.encodeID(id)) + len(name)
	}
	return len(uid.encodeID(id)) + min(len(name), countPackedNameBytes(name))
}

// estimateEncodedBytes is countEncodedBytes without reading the texts. It is exact for the identifiers and names of Kubernetes.
func estimateEncodedBytes(id, name string) int {
	byteCount := min(len(name), countPackedNameBytes(name))
	if len(id) == uidTextBytes {
		return byteCount + len(uidBuffer{})
	}
	return byteCount + len(id)
}

func (b *textBuffer) encodeName(name string) string {
	if countPackedNameBytes(name) >= len(name) {
		return escapeText(name)
	}
	b.text = append(b.text[:0], packedMarker)
	packed, rest := b.text, name
	var union uint8
	for ; len(rest) >= 3; rest = rest[3:] {
		first, second, third := nameValues[rest[0]], nameValues[rest[1]], nameValues[rest[2]]
		union |= first | second | third
		packed = binary.LittleEndian.AppendUint16(packed, uint16(first)+nameBase*uint16(second)+nameBase*nameBase*uint16(third))
	}
	if rest != "" {
		var group uint16
		for index := len(rest) - 1; index >= 0; index-- {
			union |= nameValues[rest[index]]
			group = nameBase*group + uint16(nameValues[rest[index]])
		}
		packed = binary.LittleEndian.AppendUint16(packed, group)
	}
	b.text = packed
	if union&invalidDigit != 0 {
		return escapeText(name)
	}
	return aliasString(packed)
}

func appendName(text []byte, encoded string) []byte {
	if !isPacked(encoded) {
		return appendUnescaped(text, encoded)
	}
	for rest := encoded[1:]; len(rest) >= 2; rest = rest[2:] {
		group := uint16(rest[0]) | uint16(rest[1])<<8
		text = append(text, nameAlphabet[group%nameBase], nameAlphabet[group/nameBase%nameBase], nameAlphabet[group/(nameBase*nameBase)])
	}
	for text[len(text)-1] == nameAlphabet[0] {
		text = text[:len(text)-1]
	}
	return text
}

// decodeName returns a copy of a display name.
func decodeName(encoded string) string {
	return string(appendName(make([]byte, 0, typicalIdentityBytes), encoded))
}

func (b *textBuffer) decodeID(encoded string) string {
	b.text = appendID(b.text[:0], encoded)
	return aliasString(b.text)
}

func (b *textBuffer) decodeName(encoded string) string {
	b.text = appendName(b.text[:0], encoded)
	return aliasString(b.text)
}
