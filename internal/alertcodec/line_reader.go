package alertcodec

import (
	"encoding/json"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/to-harbor/plimsoll/api"
)

// LineReader decodes what a LineWriter has written. The zero value is ready for use.
type LineReader struct {
	// rest is the unread part of the line. It is empty once hasFailed is set.
	rest      string
	hasFailed bool
	// hasEscapes reports a backslash anywhere in the line, and needsComma that a value has just been read.
	hasEscapes, needsComma bool
	names                  []string
}

// DecodeLine replaces alert with the one in line. It reports false, and zeroes alert, for a line with other fields, another order or white space
// besides a final newline, which the caller passes to a general decoder. The strings of the evidence and of the tenants share one copy of line.
func (r *LineReader) DecodeLine(line []byte, alert *api.Alert) bool {
	*alert = api.Alert{}
	r.rest, r.needsComma = strings.TrimSuffix(string(line), "\n"), false
	r.hasFailed, r.hasEscapes = !utf8.ValidString(r.rest), strings.Contains(r.rest, `\`)
	VisitAlert(r, alert)
	if r.hasFailed || r.rest != "" {
		*alert = api.Alert{}
		return false
	}
	detachHeader(alert)
	return true
}

// detachHeader lets a reader keep the fields that identify alert without keeping its line.
func detachHeader(alert *api.Alert) {
	texts := append(make([]*string, 0, 16), &alert.ID, &alert.Cluster, (*string)(&alert.Severity), &alert.Summary, &alert.Actor, &alert.Tenant, &alert.Kind)
	for index := range alert.Rules {
		texts = append(texts, (*string)(&alert.Rules[index]))
	}
	byteCount := 0
	for _, text := range texts {
		byteCount += len(*text)
	}
	var copies strings.Builder
	copies.Grow(byteCount)
	for _, text := range texts {
		copies.WriteString(*text)
		*text = copies.String()[copies.Len()-len(*text):]
	}
}

func (r *LineReader) fail() { r.rest, r.hasFailed = "", true }

// skipByte reports whether expected was next.
func (r *LineReader) skipByte(expected byte) bool {
	if r.rest == "" || r.rest[0] != expected {
		return false
	}
	r.rest = r.rest[1:]
	return true
}

func (r *LineReader) requireByte(expected byte) {
	if !r.skipByte(expected) {
		r.fail()
	}
}

// beginField reports whether field is next, and in that case moves to its value.
func (r *LineReader) beginField(field Field) bool {
	rest := r.rest
	if r.needsComma {
		if rest == "" || rest[0] != ',' {
			return false
		}
		rest = rest[1:]
	}
	if end := len(field.name) + 1; end > 1 {
		if len(rest) < end+2 || rest[end] != '"' || rest[0] != '"' || rest[end+1] != ':' || rest[1:end] != field.name {
			return false
		}
		rest = rest[end+2:]
	}
	r.rest, r.needsComma = rest, true
	return true
}

func (r *LineReader) readText() string {
	if r.hasEscapes {
		return r.readEscapedText()
	}
	if rest := r.rest; rest != "" && rest[0] == '"' {
		if length := strings.IndexByte(rest[1:], '"'); length >= 0 {
			r.rest = rest[length+2:]
			return rest[1 : length+1]
		}
	}
	r.fail()
	return ""
}

func (r *LineReader) readEscapedText() string {
	quoted, end, isEscaped := r.rest, 1, false
	for ; end < len(quoted) && quoted[end] != '"'; end++ {
		if quoted[end] == '\\' {
			end, isEscaped = end+1, true
		}
	}
	if end >= len(quoted) || quoted[0] != '"' {
		r.fail()
		return ""
	}
	if r.rest = quoted[end+1:]; !isEscaped {
		return quoted[1:end]
	}
	var text string
	if json.Unmarshal([]byte(quoted[:end+1]), &text) != nil {
		r.fail()
	}
	return text
}

// VisitText implements Coder.
func (r *LineReader) VisitText(field Field, text *string) {
	if r.beginField(field) {
		*text = r.readText()
	}
}

// VisitTime implements Coder.
func (r *LineReader) VisitTime(field Field, instant *time.Time) {
	if r.beginField(field) && instant.UnmarshalText([]byte(r.readText())) != nil {
		r.fail()
	}
}

func (r *LineReader) readDigits() string {
	digits := r.rest[:countDigits(r.rest)]
	if r.rest = r.rest[len(digits):]; digits == "" {
		r.fail()
	}
	return digits
}

func (r *LineReader) readUnsigned(maxValue uint64) uint64 {
	value, err := strconv.ParseUint(r.readDigits(), 10, 64)
	if err != nil || value > maxValue {
		r.fail()
	}
	return value
}

func (r *LineReader) visitSigned(field Field, _ int64) int64 {
	switch {
	case !r.beginField(field):
		return 0
	case r.skipByte('-'):
		return -int64(r.readUnsigned(-math.MinInt64))
	default:
		return int64(r.readUnsigned(math.MaxInt64))
	}
}

func (r *LineReader) visitUnsigned(field Field, _, maxValue uint64) uint64 {
	if !r.beginField(field) {
		return 0
	}
	return r.readUnsigned(maxValue)
}

// VisitFlag implements Coder.
func (r *LineReader) VisitFlag(field Field, flag *bool) {
	if !r.beginField(field) {
		return
	}
	if r.rest, *flag = strings.CutPrefix(r.rest, "true"); !*flag {
		r.fail()
	}
}

func (r *LineReader) visitNumber(field Field, number *json.Number) {
	if r.beginField(field) {
		*number = json.Number(r.readDigits())
	}
}

func (r *LineReader) visitNames(field Field, names *[]string, _ api.ConditionKey) {
	if r.beginList(field, 0) == nilLength {
		return
	}
	read := r.names[:0]
	for r.hasElement(0, 0) && r.beginField(elementField) {
		read = append(read, r.readText())
	}
	*names = append(make([]string, 0, len(read)), read...)
	clear(read)
	r.names = read
}

func (r *LineReader) beginObject(field Field, _ bool) bool {
	if !r.beginField(field) {
		if field.isRequired {
			r.fail()
		}
		return false
	}
	r.requireByte('{')
	r.needsComma = false
	return true
}

func (r *LineReader) endObject() {
	r.requireByte('}')
	r.needsComma = true
}

// usualHolderCount is the length of most lists of holders in a storm. Most other lists have one element.
const usualHolderCount = 5

func (r *LineReader) beginList(field Field, _ int) int {
	if !r.beginField(field) {
		return nilLength
	}
	if rest, isNull := strings.CutPrefix(r.rest, "null"); isNull {
		r.rest = rest
		return nilLength
	}
	r.requireByte('[')
	if r.needsComma = false; field.name == "holders" {
		return usualHolderCount
	}
	return 1
}

func (r *LineReader) hasElement(int, int) bool {
	if r.skipByte(']') {
		r.needsComma = true
		return false
	}
	if r.rest == "" || r.needsComma && r.rest[0] != ',' {
		r.fail()
	}
	return !r.hasFailed
}

func (*LineReader) isReader() bool { return true }
