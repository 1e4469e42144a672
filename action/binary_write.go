package action

import (
	"encoding/binary"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// ContentTypeBinary is the media type of the ActionBatch message of api/action.proto.
const ContentTypeBinary = "application/x-protobuf"

// Field numbers that no schema lists.
const (
	batchActionsNumber = 1
	mapKeyNumber       = 1
	mapValueNumber     = 2
	// bodyNumberOffset plus a Kind is the field number of that body.
	bodyNumberOffset = 16
)

// AppendBinary appends the action to dst, an encoded ActionBatch, which may be empty.
func AppendBinary(dst []byte, a *Action) []byte {
	dst = beginNested(dst, batchActionsNumber)
	return endNested(appendBinaryAction(dst, a), len(dst))
}

func appendBinaryAction(dst []byte, a *Action) []byte {
	return appendBinaryBody(appendBinaryMessage(dst, actionSchema, unsafe.Pointer(a)), a.Body)
}

func appendBinaryBody(dst []byte, body Body) []byte {
	if body == nil {
		return dst
	}
	s, message := inspectBody(body)
	dst = append(protowire.AppendTag(dst, bodyNumberOffset+protowire.Number(s.kind), protowire.BytesType), 0)
	return endNested(appendBinaryMessage(dst, s, message), len(dst))
}

func appendBinaryMessage(dst []byte, s *schema, message unsafe.Pointer) []byte {
	for index := range s.fields {
		f, number := &s.fields[index], protowire.Number(index+1)
		switch value := f.getAddress(message); f.valueType {
		case typeString:
			if text := *(*string)(value); text != "" {
				dst = appendBinaryString(dst, number, text)
			}
		case typeVersion, typeTime:
			dst = appendBinaryInteger(dst, number, uint64(*(*int64)(value)))
		case typePrevVersion:
			if a := (*Action)(message); !a.hasDefaultPrevVersion() {
				dst = binary.AppendUvarint(appendTag(dst, number, protowire.VarintType), uint64(a.PrevVersion))
			}
		case typeInt:
			dst = appendBinaryInteger(dst, number, uint64(*(*int)(value)))
		case typeBool:
			dst = appendBinaryInteger(dst, number, protowire.EncodeBool(*(*bool)(value)))
		default:
			if countItems(value) > 0 {
				dst = appendBinaryRepeated(dst, number, f, value)
			}
		}
	}
	return dst
}

func appendBinaryRepeated(dst []byte, number protowire.Number, f *field, list unsafe.Pointer) []byte {
	switch f.valueType {
	case typeStrings:
		for _, item := range *(*[]string)(list) {
			dst = appendBinaryString(dst, number, item)
		}
	case typeAmounts:
		for _, amount := range *(*[]Amount)(list) {
			dst = beginNested(dst, number)
			dst = endNested(appendBinaryInteger(appendBinaryString(dst, mapKeyNumber, amount.Name), mapValueNumber, uint64(amount.Value)), len(dst))
		}
	case typeLabels:
		for _, label := range *(*[]Label)(list) {
			dst = beginNested(dst, number)
			dst = endNested(appendBinaryString(appendBinaryString(dst, mapKeyNumber, label.Key), mapValueNumber, label.Value), len(dst))
		}
	case typeBodies:
		for _, object := range *(*[]Body)(list) {
			dst = beginNested(dst, number)
			dst = endNested(appendBinaryBody(dst, object), len(dst))
		}
	default:
		for index := range countItems(list) {
			dst = beginNested(dst, number)
			dst = endNested(appendBinaryMessage(dst, f.items, f.locateItem(list, index)), len(dst))
		}
	}
	return dst
}

// appendTag appends the tag of a number below 2048.
func appendTag(dst []byte, number protowire.Number, wireType protowire.Type) []byte {
	if number >= 16 {
		return append(dst, byte(number)<<3|byte(wireType)|varintContinuation, byte(number>>4))
	}
	return append(dst, byte(number)<<3|byte(wireType))
}

func appendBinaryString(dst []byte, number protowire.Number, value string) []byte {
	return append(binary.AppendUvarint(appendTag(dst, number, protowire.BytesType), uint64(len(value))), value...)
}

// appendBinaryInteger omits a value of 0.
func appendBinaryInteger(dst []byte, number protowire.Number, value uint64) []byte {
	if value == 0 {
		return dst
	}
	return binary.AppendUvarint(appendTag(dst, number, protowire.VarintType), value)
}

// beginNested starts a nested message, reserving one byte for its length.
func beginNested(dst []byte, number protowire.Number) []byte {
	return append(appendTag(dst, number, protowire.BytesType), 0)
}

// endNested stores the length of the nested message dst[start:].
func endNested(dst []byte, start int) []byte {
	if len(dst)-start >= varintContinuation {
		return endLongNested(dst, start)
	}
	dst[start-1] = byte(len(dst) - start)
	return dst
}

// endLongNested moves the message, because its length needs more than the one reserved byte.
func endLongNested(dst []byte, start int) []byte {
	length := uint64(len(dst) - start)
	extraBytes := protowire.SizeVarint(length) - 1
	dst = append(dst, dst[:extraBytes]...)
	copy(dst[start+extraBytes:], dst[start:])
	binary.PutUvarint(dst[start-1:], length)
	return dst
}
