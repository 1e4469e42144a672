package action

import (
	"time"
	"unsafe"

	"github.com/go-faster/jx"
)

// AppendJSON appends the action as one line of JSON, with its newline. Fields with default values are omitted.
func AppendJSON(dst []byte, a *Action) []byte {
	writer := jsonWriter{jx.Writer{Buf: dst}}
	writer.writeMessage(actionSchema, unsafe.Pointer(a), a.Body)
	return append(writer.Buf, '\n')
}

// MarshalJSON encodes the action as AppendJSON does.
func (a Action) MarshalJSON() ([]byte, error) { return AppendJSON(nil, &a), nil }

// MarshalJSON encodes the selector as it appears in an action.
func (s Selector) MarshalJSON() ([]byte, error) {
	var writer jsonWriter
	writer.writeMessage(selectorSchema, unsafe.Pointer(&s), nil)
	return writer.Buf, nil
}

type jsonWriter struct{ jx.Writer }

func (w *jsonWriter) writeMessage(s *schema, message unsafe.Pointer, body Body) {
	w.ObjStart()
	for index := range s.fields {
		if f := &s.fields[index]; !hasDefaultValue(f, message) {
			w.writeName(f.name)
			w.writeField(f, f.getAddress(message))
		}
	}
	if body != nil {
		s, message = inspectBody(body)
		w.writeName(s.kind.String())
		w.writeMessage(s, message, nil)
	}
	w.ObjEnd()
}

func hasDefaultValue(f *field, message unsafe.Pointer) bool {
	switch value := f.getAddress(message); f.valueType {
	case typeString:
		return *(*string)(value) == ""
	case typeVersion:
		return false
	case typePrevVersion:
		return (*Action)(message).hasDefaultPrevVersion()
	case typeTime:
		return *(*int64)(value) == 0
	case typeInt:
		return *(*int)(value) == 0
	case typeBool:
		return !*(*bool)(value)
	default:
		return countItems(value) == 0
	}
}

func (w *jsonWriter) writeField(f *field, value unsafe.Pointer) {
	switch f.valueType {
	case typeString:
		w.Str(*(*string)(value))
	case typeVersion, typePrevVersion:
		w.Int64(*(*int64)(value))
	case typeTime:
		w.Buf = append(time.Unix(0, *(*int64)(value)).UTC().AppendFormat(append(w.Buf, '"'), time.RFC3339Nano), '"')
	case typeInt:
		w.Int(*(*int)(value))
	case typeBool:
		w.Bool(*(*bool)(value))
	case typeAmounts:
		w.ObjStart()
		for _, amount := range *(*[]Amount)(value) {
			w.writeKey(amount.Name)
			w.Int64(amount.Value)
		}
		w.ObjEnd()
	case typeLabels:
		w.ObjStart()
		for _, label := range *(*[]Label)(value) {
			w.writeKey(label.Key)
			w.Str(label.Value)
		}
		w.ObjEnd()
	default:
		w.ArrStart()
		for index := range countItems(value) {
			w.writeSeparator()
			w.writeElement(f, f.locateItem(value, index))
		}
		w.ArrEnd()
	}
}

func (w *jsonWriter) writeElement(f *field, item unsafe.Pointer) {
	switch f.valueType {
	case typeStrings:
		w.Str(*(*string)(item))
	case typeBodies:
		w.writeMessage(f.items, nil, *(*Body)(item))
	default:
		w.writeMessage(f.items, item, nil)
	}
}

// writeName is writeKey for the name of a field or body, which needs no escaping.
func (w *jsonWriter) writeName(name string) {
	w.writeSeparator()
	w.Buf = append(append(append(w.Buf, '"'), name...), '"', ':')
}

func (w *jsonWriter) writeKey(key string) {
	w.writeSeparator()
	w.FieldStart(key)
}

// writeSeparator writes a comma unless an object or array has just started.
func (w *jsonWriter) writeSeparator() {
	if last := w.Buf[len(w.Buf)-1]; last != '{' && last != '[' {
		w.Comma()
	}
}
