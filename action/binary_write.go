package action

import (
	"encoding/binary"
	"slices"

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
	return appendBinaryBody(appendBinaryMessage(dst, actionSchema, a), a.Body)
}

func appendBinaryBody(dst []byte, body Body) []byte {
	if body == nil {
		return dst
	}
	kind := body.Kind()
	dst = append(protowire.AppendTag(dst, bodyNumberOffset+protowire.Number(kind), protowire.BytesType), 0)
	return endNested(appendBinaryMessage(dst, bodySchemas[kind], body), len(dst))
}

func appendBinaryMessage(dst []byte, fields schema, message any) []byte {
	for index := range fields {
		number := protowire.Number(index + 1)
		switch value := fields[index].locate(message).(type) {
		case *string:
			if *value != "" {
				dst = appendBinaryString(dst, number, *value)
			}
		case *versionField:
			dst = appendBinaryInteger(dst, number, uint64(*value))
		case *prevVersionField:
			if !value.isDefault() {
				dst = binary.AppendUvarint(appendTag(dst, number, protowire.VarintType), uint64(value.PrevVersion))
			}
		case *timeField:
			dst = appendBinaryInteger(dst, number, uint64(*value))
		case *int:
			dst = appendBinaryInteger(dst, number, uint64(*value))
		case *bool:
			dst = appendBinaryInteger(dst, number, protowire.EncodeBool(*value))
		default:
			dst = appendBinaryRepeated(dst, number, value)
		}
	}
	return dst
}

func appendBinaryRepeated(dst []byte, number protowire.Number, pointer any) []byte {
	switch list := pointer.(type) {
	case *[]string:
		for _, item := range *list {
			dst = appendBinaryString(dst, number, item)
		}
	case *Amounts:
		for _, amount := range *list {
			dst = beginNested(dst, number)
			dst = endNested(appendBinaryInteger(appendBinaryString(dst, mapKeyNumber, amount.Name), mapValueNumber, uint64(amount.Value)), len(dst))
		}
	case *Labels:
		for _, label := range *list {
			dst = beginNested(dst, number)
			dst = endNested(appendBinaryString(appendBinaryString(dst, mapKeyNumber, label.Key), mapValueNumber, label.Value), len(dst))
		}
	case *[]Body:
		for _, object := range *list {
			dst = beginNested(dst, number)
			dst = endNested(appendBinaryBody(dst, object), len(dst))
		}
	default:
		for fields, message := range iterateMessages(pointer) {
			dst = beginNested(dst, number)
			dst = endNested(appendBinaryMessage(dst, fields, message), len(dst))
		}
	}
	return dst
}

// appendTag appends the one-byte tag of a number below 16.
func appendTag(dst []byte, number protowire.Number, wireType protowire.Type) []byte {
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

// endNested stores the length of the nested message dst[start:], moving the message if the length needs more bytes.
func endNested(dst []byte, start int) []byte {
	length := uint64(len(dst) - start)
	if extraBytes := protowire.SizeVarint(length) - 1; extraBytes > 0 {
		dst = slices.Insert(dst, start, make([]byte, extraBytes)...)
	}
	binary.PutUvarint(dst[start-1:], length)
	return dst
}
