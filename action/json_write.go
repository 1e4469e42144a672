package action

import (
	"time"

	"github.com/go-faster/jx"
)

// AppendJSON appends the action as one line of JSON, with its newline. Fields with default values are omitted.
func AppendJSON(dst []byte, a *Action) []byte {
	writer := jsonWriter{jx.Writer{Buf: dst}}
	writer.writeMessage(actionSchema, a, a.Body)
	return append(writer.Buf, '\n')
}

// MarshalJSON encodes the action as AppendJSON does.
func (a Action) MarshalJSON() ([]byte, error) { return AppendJSON(nil, &a), nil }

// MarshalJSON encodes the selector as it appears in an action.
func (s Selector) MarshalJSON() ([]byte, error) {
	var writer jsonWriter
	writer.writeMessage(selectorSchema, &s, nil)
	return writer.Buf, nil
}

type jsonWriter struct{ jx.Writer }

func (w *jsonWriter) writeMessage(fields schema, message any, body Body) {
	w.ObjStart()
	for index := range fields {
		if pointer := fields[index].locate(message); !isDefaultValue(pointer) {
			w.writeKey(fields[index].name)
			w.writeField(pointer)
		}
	}
	if body != nil {
		w.writeKey(body.Kind().String())
		w.writeMessage(bodySchemas[body.Kind()], body, nil)
	}
	w.ObjEnd()
}

func isDefaultValue(pointer any) bool {
	switch value := pointer.(type) {
	case *string:
		return *value == ""
	case *versionField:
		return false
	case *prevVersionField:
		return value.isDefault()
	case *timeField:
		return *value == 0
	case *int:
		return *value == 0
	case *bool:
		return !*value
	case *[]string:
		return len(*value) == 0
	case *Amounts:
		return len(*value) == 0
	case *Labels:
		return len(*value) == 0
	case *[]Body:
		return len(*value) == 0
	default:
		return countMessages(pointer) == 0
	}
}

func (w *jsonWriter) writeField(pointer any) {
	switch value := pointer.(type) {
	case *string:
		w.Str(*value)
	case *versionField:
		w.Int64(int64(*value))
	case *prevVersionField:
		w.Int64(value.PrevVersion)
	case *timeField:
		w.Buf = append(time.Unix(0, int64(*value)).UTC().AppendFormat(append(w.Buf, '"'), time.RFC3339Nano), '"')
	case *int:
		w.Int(*value)
	case *bool:
		w.Bool(*value)
	case *Amounts:
		w.ObjStart()
		for _, amount := range *value {
			w.writeKey(amount.Name)
			w.Int64(amount.Value)
		}
		w.ObjEnd()
	case *Labels:
		w.ObjStart()
		for _, label := range *value {
			w.writeKey(label.Key)
			w.Str(label.Value)
		}
		w.ObjEnd()
	default:
		w.ArrStart()
		w.writeElements(pointer)
		w.ArrEnd()
	}
}

func (w *jsonWriter) writeElements(pointer any) {
	switch list := pointer.(type) {
	case *[]string:
		for _, item := range *list {
			w.writeSeparator()
			w.Str(item)
		}
	case *[]Body:
		for _, object := range *list {
			w.writeSeparator()
			w.writeMessage(nil, nil, object)
		}
	default:
		for fields, message := range iterateMessages(pointer) {
			w.writeSeparator()
			w.writeMessage(fields, message, nil)
		}
	}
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
