package alertcodec

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/codec"
)

// The binary form is described in docs/internals/formats/result.md. It reads back as the value that a round trip through JSON
// gives, except that every time is in UTC.

// AppendBinary appends the binary form of what visit visits.
func AppendBinary(buffer []byte, visit func(Coder)) []byte {
	w := binaryWriters.Get().(*binaryWriter)
	visit(w)
	buffer = append(buffer, w.data...)
	w.data, w.listCount = w.data[:0], 0
	w.texts.reset()
	clear(w.lists)
	binaryWriters.Put(w)
	return buffer
}

// AppendPlainBinary is AppendBinary that looks for no repetition, and keeps invalid UTF-8. It takes a fifth of the time.
func AppendPlainBinary(buffer []byte, visit func(Coder)) []byte {
	w := plainWriters.Get().(*binaryWriter)
	visit(w)
	buffer, w.data = append(buffer, w.data...), w.data[:0]
	plainWriters.Put(w)
	return buffer
}

var plainWriters = sync.Pool{New: func() any { return new(binaryWriter) }}

var binaryWriters = sync.Pool{New: func() any {
	return &binaryWriter{texts: new(textTable), lists: map[api.ConditionKey]writtenList{}}
}}

type binaryWriter struct {
	data []byte
	// texts and lists are nil in AppendPlainBinary.
	texts *textTable
	// lists has the last list of names for each key, and listCount is the number of all that are not empty.
	lists     map[api.ConditionKey]writtenList
	listCount uint64
}

type writtenList struct {
	// number counts from 1.
	number uint64
	names  []string
}

func (w *binaryWriter) appendUint(value uint64) { w.data = binary.AppendUvarint(w.data, value) }

func (w *binaryWriter) appendText(text string) {
	if text == "" {
		w.data = append(w.data, 0)
		return
	}
	if w.texts != nil {
		if number, found := w.texts.findOrAdd(text); found {
			w.appendUint(2 * number)
			return
		}
		if !utf8.ValidString(text) {
			text = string([]rune(text)) // As in JSON, each invalid byte becomes U+FFFD.
		}
	}
	w.appendUint(2*uint64(len(text)) + 1)
	w.data = append(w.data, text...)
}

func (w *binaryWriter) VisitText(_ Field, text *string) { w.appendText(*text) }

func (w *binaryWriter) VisitTime(_ Field, instant *time.Time) {
	if instant.IsZero() {
		w.appendUint(0)
		return
	}
	w.appendUint(uint64(instant.Nanosecond()) + 1)
	w.data = binary.AppendVarint(w.data, instant.Unix())
}

func (w *binaryWriter) visitSigned(_ Field, value int64) int64 {
	w.data = binary.AppendVarint(w.data, value)
	return value
}

func (w *binaryWriter) visitUnsigned(_ Field, value, _ uint64) uint64 {
	w.appendUint(value)
	return value
}

func (w *binaryWriter) VisitFlag(_ Field, flag *bool) {
	if w.data = append(w.data, 0); *flag {
		w.data[len(w.data)-1] = 1
	}
}

func (w *binaryWriter) visitNumber(_ Field, number *json.Number) {
	if *number == "" {
		w.appendText("0")
	} else {
		w.appendText(string(*number))
	}
}

// visitNames writes the difference from the last list with key: runs of its names, and the names between those.
func (w *binaryWriter) visitNames(_ Field, list *[]string, key api.ConditionKey) {
	names := *list
	if w.appendUint(uint64(len(names))); len(names) == 0 {
		return
	}
	var base writtenList
	if w.listCount++; key != "" && w.lists != nil {
		base, w.lists[key] = w.lists[key], writtenList{w.listCount, names}
	}
	if w.appendUint(base.number); base.number == 0 {
		for _, name := range names {
			w.appendText(name)
		}
		return
	}
	for earlier := base.names; len(names) > 0; {
		skipCount, copyCount := 0, 0
		for skipCount < len(earlier) && earlier[skipCount] < names[0] {
			skipCount++
		}
		earlier = earlier[skipCount:]
		for copyCount < min(len(earlier), len(names)) && earlier[copyCount] == names[copyCount] {
			copyCount++
		}
		w.data = codec.AppendUints(w.data, uint64(skipCount), uint64(copyCount))
		if copyCount == 0 {
			w.appendText(names[0])
		}
		earlier, names = earlier[copyCount:], names[max(copyCount, 1):]
	}
}

func (w *binaryWriter) beginObject(field Field, isPresent bool) bool {
	if !field.isRequired {
		w.VisitFlag(field, &isPresent)
	}
	return isPresent
}

func (*binaryWriter) endObject() {}

func (w *binaryWriter) beginList(field Field, length int) int {
	if length == 0 && !field.isRequired {
		length = nilLength
	}
	w.appendUint(uint64(length - nilLength))
	return length
}

func (*binaryWriter) hasElement(index, length int) bool { return index < length }

func (*binaryWriter) isReader() bool { return false }

// DecodeBinary reads data into what visit visits. No value aliases data. A string keeps up to textChunkBytes in memory.
// Equal lists of names can share their memory, so the caller must not modify one.
func DecodeBinary(data []byte, visit func(Coder)) error {
	r := binaryReaders.Get().(*binaryReader)
	r.Decoder = *codec.NewDecoder(data)
	visit(r)
	err := r.Finish()
	clear(r.texts)
	clear(r.lists)
	*r = binaryReader{texts: r.texts[:0], lists: r.lists[:0]}
	binaryReaders.Put(r)
	return err
}

var binaryReaders = sync.Pool{New: func() any { return new(binaryReader) }}

type binaryReader struct {
	codec.Decoder
	texts []string
	lists [][]string
	// chunk holds the latest strings.
	chunk strings.Builder
}

// textChunkBytes is about the new strings of one alert of a storm, which then take one allocation instead of 40.
const textChunkBytes = 1 << 10

func (r *binaryReader) copyText(text []byte) string {
	if len(text) > r.chunk.Cap()-r.chunk.Len() {
		r.chunk.Reset()
		r.chunk.Grow(max(len(text), min(len(text)+r.Len(), textChunkBytes)))
	}
	r.chunk.Write(text)
	return r.chunk.String()[r.chunk.Len()-len(text):]
}

// readBounded returns a varint of at most maxValue.
func (r *binaryReader) readBounded(maxValue int) int {
	value := r.ReadUint()
	if value > uint64(maxValue) {
		r.Fail()
		return 0
	}
	return int(value)
}

func (r *binaryReader) readText() string {
	switch code := r.ReadUint(); {
	case code == 0:
	case code%2 == 1:
		text := r.copyText(r.ReadFixed(code / 2))
		r.texts = append(r.texts, text)
		return text
	case code/2 <= uint64(len(r.texts)):
		return r.texts[code/2-1]
	default:
		r.Fail()
	}
	return ""
}

func (r *binaryReader) VisitText(_ Field, text *string) {
	if read := r.readText(); read != "" {
		*text = read
	}
}

func (r *binaryReader) VisitTime(field Field, instant *time.Time) {
	if code := r.readBounded(int(time.Second)); code != 0 {
		*instant = time.Unix(r.visitSigned(field, 0), int64(code-1)).UTC()
	}
}

func (r *binaryReader) visitSigned(Field, int64) int64 {
	zigzag := r.ReadUint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (r *binaryReader) visitUnsigned(_ Field, _, maxValue uint64) uint64 {
	value := r.ReadUint()
	if value > maxValue {
		r.Fail()
	}
	return value
}

func (r *binaryReader) VisitFlag(_ Field, flag *bool) { *flag = r.readBounded(1) == 1 }

func (r *binaryReader) visitNumber(_ Field, number *json.Number) { *number = json.Number(r.readText()) }

func (r *binaryReader) visitNames(_ Field, list *[]string, _ api.ConditionKey) {
	length := r.ReadUint()
	if length == 0 {
		return
	}
	var base []string
	if number := r.readBounded(len(r.lists)); number != 0 {
		base = r.lists[number-1]
	}
	if length > uint64(len(base)+r.Len()) {
		r.Fail()
		return
	}
	if base != nil {
		*list = r.readDifference(base, int(length))
	} else {
		*list = make([]string, length)
		for index := range *list {
			(*list)[index] = r.readText()
		}
	}
	r.lists = append(r.lists, *list)
}

func (r *binaryReader) readDifference(base []string, length int) (names []string) {
	for len(names) < length {
		base = base[r.readBounded(len(base)):]
		copyCount := r.readBounded(min(len(base), length-len(names)))
		if copyCount == length {
			return slices.Clip(base[:length])
		}
		if names == nil {
			names = make([]string, 0, length)
		}
		if names, base = append(names, base[:copyCount]...), base[copyCount:]; copyCount == 0 {
			names = append(names, r.readText())
		}
	}
	return names
}

func (r *binaryReader) beginObject(field Field, _ bool) bool {
	return field.isRequired || r.readBounded(1) == 1
}

func (*binaryReader) endObject() {}

// beginList relies on each element having at least one byte.
func (r *binaryReader) beginList(Field, int) int { return r.readBounded(r.Len()) + nilLength }

func (r *binaryReader) hasElement(index, length int) bool {
	if index < length && !r.HasMore() {
		r.Fail()
		return false
	}
	return index < length
}

func (*binaryReader) isReader() bool { return true }
