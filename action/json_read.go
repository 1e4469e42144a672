package action

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-faster/jx"
)

// ContentTypeJSONLines is the media type of one JSON action per line.
const ContentTypeJSONLines = "application/x-ndjson"

// minLineBytes is less than the length of any valid line.
const minLineBytes = 40

// ParseJSONLines decodes and validates one action per line. It skips blank lines and byte order marks.
// An error is a *LineError. The actions alias data, which must not change afterwards.
func ParseJSONLines(data []byte) ([]Action, error) {
	actions := make([]Action, 0, min(bytes.Count(data, []byte{'\n'}), len(data)/minLineBytes)+1)
	reader := new(jsonReader)
	lineNumber := 0
	for line := range bytes.Lines(data) {
		lineNumber++
		if line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff"))); len(line) == 0 {
			continue
		}
		actions = append(actions, Action{})
		if err := reader.readAction(line, &actions[len(actions)-1]); err != nil {
			return nil, &LineError{lineNumber, err}
		}
	}
	return actions, nil
}

// UnmarshalJSON decodes and validates one action.
func (a *Action) UnmarshalJSON(data []byte) error {
	return new(jsonReader).readAction(bytes.Clone(data), a)
}

// UnmarshalJSON decodes and validates a selector.
func (s *Selector) UnmarshalJSON(data []byte) error {
	*s = Selector{}
	reader := new(jsonReader)
	reader.decoder.ResetBytes(bytes.Clone(data))
	if err := reader.readMessage(selectorSchema, s, nil); err != nil {
		return err
	}
	return normalizeMessage(selectorSchema, s)
}

type jsonReader struct {
	arena
	decoder jx.Decoder
}

func (r *jsonReader) readAction(line []byte, a *Action) error {
	if len(line) > MaxLineBytes {
		return ErrTooLarge
	}
	*a = Action{Version: absent, PrevVersion: absent}
	r.decoder.ResetBytes(line)
	if err := r.readMessage(actionSchema, a, &a.Body); err != nil {
		// The decoder reports input that ends after a colon as a misplaced comma.
		if bytes.HasSuffix(line, []byte{':'}) {
			return wrapSyntax(io.ErrUnexpectedEOF)
		}
		return err
	}
	if r.decoder.Next() != jx.Invalid || !errors.Is(r.decoder.Skip(), io.EOF) {
		return errors.New("invalid JSON: text follows the object; expected one object per line")
	}
	if a.Version == absent {
		return wrapField("version", errMissing)
	}
	a.applyDefaults()
	return a.Normalize()
}

// readMessage reads an object into message. If body is not nil, the object may also have one body key.
func (r *jsonReader) readMessage(fields schema, message any, body *Body) error {
	var seenFields uint
	return r.readObject(func(name string) error {
		// Most writers keep the order of the schema.
		index, kind := bits.Len(seenFields), Kind(0)
		if index >= len(fields) || fields[index].name != name {
			index, kind = resolveName(fields, name)
		}
		if index < 0 && (body == nil || !kind.isValid()) {
			return fmt.Errorf("unknown field %s", quoteInput(name))
		}
		if index < 0 {
			if r.decoder.Next() == jx.Null {
				return wrapSyntax(r.decoder.Null())
			}
			return r.readBody(kind, body, message == nil)
		}
		f := &fields[index]
		if seenFields&(1<<index) != 0 {
			return fmt.Errorf("field %q is listed twice", f.name)
		}
		seenFields |= 1 << index
		if err := r.readField(f.locate(message), f.flags); err != nil && !isNull(err) {
			return wrapField(f.name, err)
		}
		return nil
	})
}

// resolveName returns the index of a field, or else -1 and the kind of a body, which is invalid if name is neither.
func resolveName(fields schema, name string) (int, Kind) {
	if index := fields.findField(name); index >= 0 {
		return index, 0
	}
	if kind := slices.Index(kindNames[:], name); kind > 0 {
		return -1, Kind(kind)
	}
	if snakeCase, found := snakeCaseNames[name]; found {
		return resolveName(fields, snakeCase)
	}
	return -1, 0
}

func (r *jsonReader) readBody(kind Kind, body *Body, isObject bool) error {
	if err := r.setBody(body, kind, isObject); err != nil {
		return err
	}
	if err := r.readMessage(bodySchemas[kind], *body, nil); err != nil {
		return wrapField(kind.String(), err)
	}
	return nil
}

func (r *jsonReader) readField(pointer any, flags fieldFlags) (err error) {
	switch value := pointer.(type) {
	case *string:
		return r.readString(value)
	case *versionField:
		return r.readInteger((*int64)(value))
	case *prevVersionField:
		return r.readInteger(&value.PrevVersion)
	case *timeField:
		return r.readTime(value)
	case *int:
		var number int64
		if err = r.readInteger(&number); err == nil && number == 0 && flags&positive != 0 {
			return errors.New("0 is below 1")
		}
		*value = int(number)
	case *bool:
		if r.decoder.Next() != jx.Bool {
			return r.describeMismatch(jx.Bool)
		}
		*value, err = r.decoder.Bool()
		return wrapSyntax(err)
	case *[]string:
		return r.readArray(func() error { return r.readString(r.strings.extend(value)) })
	case *Amounts:
		return r.readMap(func(key string) error {
			amount := r.amounts.extend((*[]Amount)(value))
			amount.Name = key
			return r.readInteger(&amount.Value)
		})
	case *Labels:
		return r.readMap(func(key string) error {
			label := r.labels.extend((*[]Label)(value))
			label.Key = key
			return r.readString(&label.Value)
		})
	case *[]Body:
		return r.readArray(func() error {
			*value = append(*value, nil)
			return r.readMessage(nil, nil, &(*value)[len(*value)-1])
		})
	default:
		return r.readArray(func() error {
			fields, message := r.extendMessages(pointer)
			return r.readMessage(fields, message, nil)
		})
	}
	return err
}

func (r *jsonReader) readObject(readValue func(key string) error) error {
	members, err := r.decoder.ObjIter()
	if err != nil {
		return r.describeMismatch(jx.Object)
	}
	for members.Next() {
		if err := readValue(aliasString(members.Key())); err != nil {
			return err
		}
	}
	return wrapSyntax(members.Err())
}

func (r *jsonReader) readMap(readValue func(key string) error) error {
	return r.readObject(func(key string) error {
		if r.decoder.Next() == jx.Null {
			return wrapSyntax(r.decoder.Null())
		}
		if err := readValue(key); err != nil {
			return wrapKey(key, err)
		}
		return nil
	})
}

func (r *jsonReader) readArray(readElement func() error) error {
	elements, err := r.decoder.ArrIter()
	if err != nil {
		return r.describeMismatch(jx.Array)
	}
	for index := 0; elements.Next(); index++ {
		if err := readElement(); err != nil {
			return wrapIndex(index, err)
		}
	}
	return wrapSyntax(elements.Err())
}

func (r *jsonReader) readString(value *string) error {
	if r.decoder.Next() != jx.String {
		return r.describeMismatch(jx.String)
	}
	data, err := r.decoder.StrBytes()
	*value = aliasString(data)
	return wrapSyntax(err)
}

func (r *jsonReader) readInteger(value *int64) (err error) {
	var digits []byte
	switch r.decoder.Next() {
	case jx.Number:
		digits, err = r.decoder.Raw()
	case jx.String:
		digits, err = r.decoder.StrBytes()
	default:
		return r.describeMismatch(jx.Number)
	}
	if err != nil {
		return wrapSyntax(err)
	}
	*value, err = parseInteger(aliasString(digits))
	return err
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

// readTime reads an RFC 3339 time. One that Unix nanoseconds cannot hold, such as year 1, counts as unknown.
func (r *jsonReader) readTime(value *timeField) error {
	var text string
	if err := r.readString(&text); err != nil {
		return err
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		parsed, err = time.Parse(time.RFC3339, strings.ToUpper(text)) // RFC 3339 allows a lowercase t and z.
	}
	if err != nil {
		return fmt.Errorf("%s is not an RFC 3339 time such as 2027-01-07T12:00:00Z", quoteInput(text))
	}
	if nanoseconds := parsed.UnixNano(); time.Unix(0, nanoseconds).Equal(parsed) {
		*value = timeField(nanoseconds)
	}
	return nil
}

// typeError reports a JSON value of the wrong type.
type typeError struct{ expected, actual jx.Type }

func (e typeError) Error() string {
	return fmt.Sprintf("expected a JSON %s, found a JSON %s", e.expected, e.actual)
}

// isNull reports whether err says that the value itself, not a part of it, was null.
func isNull(err error) bool {
	mismatch, _ := errors.AsType[typeError](err)
	return mismatch.actual == jx.Null
}

// describeMismatch skips the next value, which does not have the expected type.
func (r *jsonReader) describeMismatch(expected jx.Type) error {
	actual := r.decoder.Next()
	if err := r.decoder.Skip(); err != nil {
		return describeSyntaxError(err)
	}
	return typeError{expected, actual}
}

func wrapSyntax(err error) error {
	if err == nil {
		return nil
	}
	return describeSyntaxError(err)
}

func describeSyntaxError(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		return errors.New("the JSON is incomplete; expected one whole object per line")
	}
	return fmt.Errorf("invalid JSON: %w", err)
}
