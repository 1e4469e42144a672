package alertcodec

import (
	"encoding/json"
	"errors"
	"strconv"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// LineWriter encodes alerts as JSON. The zero value is ready for use.
type LineWriter struct {
	line []byte
	err  error
}

// AppendLine appends the bytes that encoding/json returns for alert, and a newline.
func (w *LineWriter) AppendLine(buffer []byte, alert *api.Alert) ([]byte, error) {
	w.line, w.err = buffer, nil
	VisitAlert(w, alert)
	line := w.line
	line[len(line)-1], w.line = '\n', nil
	return line, w.err
}

// Each value is followed by a comma, which the end of its container replaces.
func (w *LineWriter) endContainer(delimiter byte) {
	if last := len(w.line) - 1; w.line[last] == ',' {
		w.line = w.line[:last]
	}
	w.line = append(w.line, delimiter, ',')
}

// beginField reports whether the field is written.
func (w *LineWriter) beginField(field Field, isEmpty bool) bool {
	if isEmpty && !field.isRequired {
		return false
	}
	if field.name != "" {
		w.line = append(append(append(w.line, '"'), field.name...), '"', ':')
	}
	return true
}

func (w *LineWriter) appendWithLibrary(value any) {
	encoded, err := json.Marshal(value)
	w.line, w.err = append(append(w.line, encoded...), ','), errors.Join(w.err, err)
}

// needsEscape is 1 for each byte that encoding/json can replace.
var needsEscape = func() (table [256]byte) {
	for value := range table {
		if value < ' ' || value > '~' || value == '"' || value == '\\' || value == '<' || value == '>' || value == '&' {
			table[value] = 1
		}
	}
	return table
}()

func (w *LineWriter) appendText(text string) {
	var escapes byte
	rest := text
	for ; len(rest) >= 8; rest = rest[8:] {
		escapes |= needsEscape[rest[0]] | needsEscape[rest[1]] | needsEscape[rest[2]] | needsEscape[rest[3]] |
			needsEscape[rest[4]] | needsEscape[rest[5]] | needsEscape[rest[6]] | needsEscape[rest[7]]
	}
	for index := range len(rest) {
		escapes |= needsEscape[rest[index]]
	}
	if escapes != 0 {
		w.appendWithLibrary(text)
		return
	}
	w.line = append(append(append(w.line, '"'), text...), '"', ',')
}

// VisitText implements Coder.
func (w *LineWriter) VisitText(field Field, text *string) {
	if w.beginField(field, *text == "") {
		w.appendText(*text)
	}
}

// VisitTime implements Coder.
func (w *LineWriter) VisitTime(field Field, instant *time.Time) {
	if !w.beginField(field, instant.IsZero()) {
		return
	}
	line, err := instant.AppendText(append(w.line, '"'))
	if err != nil {
		w.err = err
		return
	}
	w.line = line
	w.line = append(w.line, '"', ',')
}

func (w *LineWriter) visitSigned(field Field, value int64) int64 {
	if w.beginField(field, value == 0) {
		w.line = append(strconv.AppendInt(w.line, value, 10), ',')
	}
	return value
}

func (w *LineWriter) visitUnsigned(field Field, value, _ uint64) uint64 {
	if w.beginField(field, value == 0) {
		w.line = append(strconv.AppendUint(w.line, value, 10), ',')
	}
	return value
}

// VisitFlag implements Coder.
func (w *LineWriter) VisitFlag(field Field, flag *bool) {
	if w.beginField(field, !*flag) {
		w.line = append(strconv.AppendBool(w.line, *flag), ',')
	}
}

// countDigits returns the length of the decimal integer without a sign or a leading zero with which text starts.
func countDigits(text string) (count int) {
	for count < len(text) && text[count]-'0' <= 9 && (count == 0 || text[0] != '0') {
		count++
	}
	return count
}

func (w *LineWriter) visitNumber(field Field, number *json.Number) {
	switch text := string(*number); {
	case !w.beginField(field, text == ""):
	case text != "" && countDigits(text) == len(text):
		w.line = append(append(w.line, text...), ',')
	default:
		w.appendWithLibrary(*number)
	}
}

func (w *LineWriter) visitNames(field Field, names *[]string, _ api.ConditionKey) {
	if w.beginList(field, getLength(*names)) == nilLength {
		return
	}
	for _, name := range *names {
		w.appendText(name)
	}
	w.endContainer(']')
}

func (w *LineWriter) beginObject(field Field, isPresent bool) bool {
	if w.beginField(field, !isPresent) {
		w.line = append(w.line, '{')
	}
	return isPresent
}

func (w *LineWriter) endObject() { w.endContainer('}') }

func (w *LineWriter) beginList(field Field, length int) int {
	switch {
	case !w.beginField(field, length <= 0):
		return nilLength
	case length == nilLength:
		w.line = append(w.line, "null,"...)
	default:
		w.line = append(w.line, '[')
	}
	return length
}

func (w *LineWriter) hasElement(index, length int) bool {
	if index == length {
		w.endContainer(']')
	}
	return index < length
}

func (*LineWriter) isReader() bool { return false }
