package action

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"strconv"
	"strings"
	"unsafe"

	"github.com/go-faster/jx"
)

// ContentTypeJSONLines is the media type of one JSON action per line.
const ContentTypeJSONLines = "application/x-ndjson"

// minLineBytes is less than the length of any valid line.
const minLineBytes = 40

// ParseJSONLines decodes and validates one action per line. It skips blank lines and byte order marks.
// An error is a *LineError. The actions alias data, which must not change afterwards.
func ParseJSONLines(data []byte) ([]Action, error) { return new(Parser).ParseJSONLines(data) }

// ParseJSONLines is the function ParseJSONLines, and can also return the error of Reserve.
func (p *Parser) ParseJSONLines(data []byte) ([]Action, error) {
	actions, err := p.newActions(min(bytes.Count(data, []byte{'\n'}), len(data)/minLineBytes) + 1)
	if err != nil {
		return nil, err
	}
	reader := &jsonReader{Parser: p}
	lineNumber := 0
	for line := range bytes.Lines(data) {
		lineNumber++
		line = trimLine(line)
		if len(line) == 0 {
			continue
		}
		actions = extendActions(actions)
		if err := reader.readAction(line, &actions[len(actions)-1]); err != nil {
			return nil, &LineError{lineNumber, err}
		}
	}
	return p.finishActions(actions)
}

// trimLine removes a byte order mark and surrounding space from a line that is not empty.
func trimLine(line []byte) []byte {
	if line[0] == '{' && bytes.HasSuffix(line, []byte("}\n")) {
		return line[:len(line)-1]
	}
	return bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff")))
}

// UnmarshalJSON decodes and validates one action.
func (a *Action) UnmarshalJSON(data []byte) error {
	*a = Action{}
	return newJSONReader().readAction(bytes.Clone(data), a)
}

// UnmarshalJSON decodes and validates a selector.
func (s *Selector) UnmarshalJSON(data []byte) error {
	*s = Selector{}
	if err := newJSONReader().readLine(bytes.Clone(data), selectorSchema, unsafe.Pointer(s), nil); err != nil {
		return err
	}
	return normalizeMessage(selectorSchema, unsafe.Pointer(s))
}

// jsonReader reads the values of line. Its methods take the offset of a value and return the offset after it.
type jsonReader struct {
	*Parser
	line  []byte
	times timeParser
}

func newJSONReader() *jsonReader { return &jsonReader{Parser: new(Parser)} }

// readAction reads line into the zero action a.
func (r *jsonReader) readAction(line []byte, a *Action) error {
	a.Version, a.PrevVersion = absent, absent
	if err := r.readLine(line, actionSchema, unsafe.Pointer(a), &a.Body); err != nil {
		return err
	}
	if a.Version == absent {
		return wrapField("version", errMissing)
	}
	a.applyDefaults()
	return r.normalizeAction(a)
}

func (r *jsonReader) readLine(line []byte, s *schema, message unsafe.Pointer, body *Body) error {
	if len(line) > MaxLineBytes {
		return ErrTooLarge
	}
	r.line = line
	end, err := r.readMessage(skipSpace(line, 0), s, message, body)
	if err != nil || skipSpace(line, end) != len(line) {
		return cmp.Or(checkSyntax(line), err, errors.New("invalid JSON: text follows the object; expected one object per line"))
	}
	return nil
}

// checkSyntax checks the first value of line.
func checkSyntax(line []byte) error {
	switch err := jx.DecodeBytes(line).Skip(); {
	case err == nil:
		return nil
	case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, io.EOF):
		return errors.New("the JSON is incomplete; expected one whole object per line")
	default:
		return fmt.Errorf("invalid JSON: %w", err)
	}
}

// readMessage reads an object into message. If body is not nil, the object may also have one body key.
func (r *jsonReader) readMessage(offset int, s *schema, message unsafe.Pointer, body *Body) (_ int, err error) {
	line, seenFields := r.line, uint(0)
	if peekByte(line, offset) != '{' {
		return r.reportMismatch(offset, jx.Object)
	}
	offset, hasItem := findFirstItem(line, offset, '}')
	for hasItem && err == nil {
		keyOffset := offset
		index, kind, next := resolveKey(line, offset, s, bits.Len(seenFields))
		offset = next
		switch {
		case index < 0 && (body == nil || !kind.isValid()):
			name, _ := scanKey(line, keyOffset)
			err = fmt.Errorf("unknown field %s", quoteInput(name))
		case isNull(line, offset):
			offset += len(nullLiteral)
		case index < 0:
			offset, err = r.readBody(offset, s, body, kind)
		case seenFields&(1<<index) != 0:
			err = fmt.Errorf("field %q is listed twice", s.fields[index].name)
		case s.fields[index].valueType == typeString && peekByte(line, offset) == '"':
			seenFields |= 1 << index
			*(*string)(s.fields[index].getAddress(message)), offset = scanString(line, offset)
		default:
			seenFields |= 1 << index
			if offset, err = r.readField(offset, &s.fields[index], message); err != nil {
				err = wrapField(s.fields[index].name, err)
			}
		}
		if hasLiteral(line, offset, `,"`) {
			offset++
		} else {
			offset, hasItem = findNextItem(line, offset, '}')
		}
	}
	return offset, err
}

func (r *jsonReader) readBody(offset int, parent *schema, body *Body, kind Kind) (int, error) {
	message, err := r.addBody(parent, body, kind)
	if err != nil {
		return invalidOffset, err
	}
	offset, err = r.readMessage(offset, kindTable[kind].schema, message, nil)
	if err != nil {
		err = wrapField(kind.String(), err)
	}
	return offset, err
}

func (r *jsonReader) readField(offset int, f *field, message unsafe.Pointer) (int, error) {
	switch value := f.getAddress(message); f.valueType {
	case typeString:
		return r.readString(offset, (*string)(value))
	case typeVersion, typePrevVersion:
		return r.readInteger(offset, (*int64)(value))
	case typeTime:
		return r.readTime(offset, (*int64)(value))
	case typeInt:
		var number int64
		offset, err := r.readInteger(offset, &number)
		*(*int)(value) = int(number)
		if err == nil && number == 0 && f.flags&positive != 0 {
			err = errors.New("0 is below 1")
		}
		return offset, err
	case typeBool:
		return r.readBool(offset, (*bool)(value))
	case typeAmounts, typeLabels:
		return r.readMap(offset, f, value)
	default:
		return r.readArray(offset, f, value)
	}
}

func (r *jsonReader) readMap(offset int, f *field, list unsafe.Pointer) (_ int, err error) {
	line := r.line
	if peekByte(line, offset) != '{' {
		return r.reportMismatch(offset, jx.Object)
	}
	offset, hasItem := findFirstItem(line, offset, '}')
	for ; hasItem; offset, hasItem = findNextItem(line, offset, '}') {
		var key string
		key, offset = scanKey(line, offset)
		if isNull(line, offset) {
			offset += len(nullLiteral)
		} else if offset, err = r.readMapValue(offset, f, list, key); err != nil {
			return invalidOffset, wrapKey(key, err)
		}
	}
	return offset, nil
}

func (r *jsonReader) readMapValue(offset int, f *field, list unsafe.Pointer, key string) (int, error) {
	if err := r.addBytes(f.itemBytes); err != nil {
		return invalidOffset, err
	}
	if f.valueType == typeAmounts {
		amount := r.amounts.extend((*[]Amount)(list))
		amount.Name = key
		return r.readInteger(offset, &amount.Value)
	}
	label := r.labels.extend((*[]Label)(list))
	label.Key = key
	return r.readString(offset, &label.Value)
}

func (r *jsonReader) readArray(offset int, f *field, list unsafe.Pointer) (_ int, err error) {
	if peekByte(r.line, offset) != '[' {
		return r.reportMismatch(offset, jx.Array)
	}
	offset, hasItem := findFirstItem(r.line, offset, ']')
	for index := 0; hasItem; index++ {
		if offset, err = r.readElement(offset, f, list); err != nil {
			return invalidOffset, wrapIndex(index, err)
		}
		offset, hasItem = findNextItem(r.line, offset, ']')
	}
	return offset, nil
}

func (r *jsonReader) readElement(offset int, f *field, list unsafe.Pointer) (int, error) {
	if err := r.addBytes(f.itemBytes); err != nil {
		return invalidOffset, err
	}
	switch f.valueType {
	case typeStrings:
		return r.readString(offset, r.strings.extend((*[]string)(list)))
	case typeBodies:
		return r.readMessage(offset, f.items, nil, r.bodies.extend((*[]Body)(list)))
	default:
		return r.readMessage(offset, f.items, f.extend(&r.arena, list), nil)
	}
}

func (r *jsonReader) readString(offset int, value *string) (int, error) {
	if peekByte(r.line, offset) != '"' {
		return r.reportMismatch(offset, jx.String)
	}
	*value, offset = scanString(r.line, offset)
	return offset, nil
}

func (r *jsonReader) readBool(offset int, value *bool) (int, error) {
	*value = peekByte(r.line, offset) == 't'
	if literal := strconv.FormatBool(*value); hasLiteral(r.line, offset, literal) {
		return offset + len(literal), nil
	}
	return r.reportMismatch(offset, jx.Bool)
}

func (r *jsonReader) readInteger(offset int, value *int64) (next int, err error) {
	var isInteger bool
	*value, next, isInteger = scanInteger(r.line, offset)
	if isInteger {
		return next, nil
	}
	digits, next := scanString(r.line, offset)
	if next == invalidOffset {
		number, err := r.newDecoder(offset).Num()
		if err != nil {
			return r.reportMismatch(offset, jx.Number)
		}
		digits, next = string(number), offset+len(number)
	}
	*value, err = parseInteger(digits)
	return next, err
}

func parseInteger(digits string) (int64, error) {
	value, err := strconv.ParseUint(digits, 10, 63)
	switch {
	case err == nil:
		return int64(value), nil
	case errors.Is(err, strconv.ErrRange):
		return 0, fmt.Errorf("%s is above 2^63-1", quoteInput(digits))
	case strings.HasPrefix(digits, "-"):
		return 0, fmt.Errorf("%s is negative", quoteInput(digits))
	default:
		return 0, fmt.Errorf("%s is not a decimal integer without fraction, exponent or unit", quoteInput(digits))
	}
}

func (r *jsonReader) readTime(offset int, value *int64) (int, error) {
	var text string
	offset, err := r.readString(offset, &text)
	if err == nil {
		*value, err = r.times.parseTime(text)
	}
	return offset, err
}

func (r *jsonReader) newDecoder(offset int) *jx.Decoder {
	return jx.DecodeBytes(r.line[min(offset, len(r.line)):])
}

func (r *jsonReader) reportMismatch(offset int, expected jx.Type) (int, error) {
	return invalidOffset, fmt.Errorf("expected a JSON %s, found a JSON %s", expected, r.newDecoder(offset).Next())
}
