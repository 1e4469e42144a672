package action

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
)

var errMalformedBlock = errors.New("the action block is malformed")

// The options are constant and valid.
var blockDecompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxBlockFieldBytes))

// DecodeBlock is the inverse of AppendBlock. It checks the structure of data but does not validate the actions
// again. The actions do not alias data.
func DecodeBlock(data []byte) ([]Action, error) {
	reader := &blockReader{fields: data}
	if version := reader.readUnsigned(); version != blockFormatVersion {
		return nil, fmt.Errorf("the action block has format version %d, expected %d", version, blockFormatVersion)
	}
	actionCount := reader.readUnsigned()
	reader.uuids = reader.readBytes(reader.readUnsigned())
	fields, err := blockDecompressor.DecodeAll(reader.fields[reader.offset:], nil)
	if err != nil || actionCount > uint64(len(fields)) {
		return nil, errors.Join(errMalformedBlock, err)
	}
	reader.fields, reader.offset = fields, 0
	reader.uuidTexts = make([]byte, len(reader.uuids)/uuidBytes*uuidTextBytes)
	reader.table = append(make([]string, 0, len(predefinedStrings)+3*int(actionCount)), predefinedStrings...)
	actions := make([]Action, actionCount)
	for index := range actions {
		reader.readMessage(actionSchema, unsafe.Pointer(&actions[index]))
		reader.readBody(&actions[index].Body, false)
	}
	if reader.isMalformed || reader.offset != len(fields) {
		return nil, errMalformedBlock
	}
	return actions, nil
}

// blockReader returns zero values once isMalformed is set.
type blockReader struct {
	arena
	fields        []byte
	offset        int
	uuids         []byte
	uuidTexts     []byte
	uuidCount     int
	table         []string
	version, time int64
	isMalformed   bool
}

func (r *blockReader) markMalformed() { r.isMalformed, r.offset = true, len(r.fields) }

func (r *blockReader) readUnsigned() uint64 {
	if offset := r.offset; offset < len(r.fields) && r.fields[offset] < varintContinuation {
		r.offset++
		return uint64(r.fields[offset])
	}
	value, size := protowire.ConsumeVarint(r.fields[r.offset:])
	if size <= 0 {
		r.markMalformed()
		return 0
	}
	r.offset += size
	return value
}

// limitLength returns length if the remaining bytes can hold that many elements, and otherwise 0.
func (r *blockReader) limitLength(length uint64) int {
	if length > uint64(len(r.fields)-r.offset) {
		r.markMalformed()
		return 0
	}
	return int(length)
}

func (r *blockReader) readBytes(length uint64) []byte {
	size := r.limitLength(length)
	r.offset += size
	return r.fields[r.offset-size : r.offset]
}

func (r *blockReader) readString() (text string) {
	code := r.readUnsigned()
	number := (code - codeFirstNumbered) >> 1
	switch {
	case code == codeEmpty:
		return ""
	case code == codeUUID:
		text = r.readUUID()
	case code&1 == 1:
		text = aliasString(r.readBytes(number))
	case number < uint64(len(r.table)):
		return r.table[number]
	default:
		r.markMalformed()
	}
	r.table = append(r.table, text)
	return text
}

func (r *blockReader) readUUID() string {
	if r.uuidCount >= len(r.uuids)/uuidBytes {
		r.markMalformed()
		return ""
	}
	text := (*[uuidTextBytes]byte)(r.uuidTexts[r.uuidCount*uuidTextBytes:])
	unpackUUID(text, (*[uuidBytes]byte)(r.uuids[r.uuidCount*uuidBytes:]))
	r.uuidCount++
	return aliasString(text[:])
}

func (r *blockReader) readBody(body *Body, isObject bool) {
	kind := Kind(r.readUnsigned())
	if !kind.isValid() || isObject && kind.checkObject() != nil {
		r.markMalformed()
		return
	}
	r.readMessage(bodySchemas[kind], r.allocateBody(body, kind))
}

func (r *blockReader) readMessage(s *schema, message unsafe.Pointer) {
	for index := range s.fields {
		f := &s.fields[index]
		switch value := f.locate(message); f.valueType {
		case typeString:
			*(*string)(value) = r.readString()
		case typeVersion:
			r.version += protowire.DecodeZigZag(r.readUnsigned())
			*(*int64)(value) = r.version
		case typePrevVersion:
			*(*int64)(value) = r.version - int64(r.readUnsigned())
		case typeTime:
			r.time += protowire.DecodeZigZag(r.readUnsigned())
			*(*int64)(value) = r.time
		case typeInt:
			*(*int)(value) = int(r.readUnsigned())
		case typeBool:
			*(*bool)(value) = r.readUnsigned() != 0
		default:
			if length := r.limitLength(r.readUnsigned()); length > 0 {
				r.readList(f, value, length)
			}
		}
	}
}

func (r *blockReader) readList(f *field, list unsafe.Pointer, length int) {
	switch f.valueType {
	case typeStrings:
		items := r.strings.takeInto(list, length)
		for index := range items {
			items[index] = r.readString()
		}
	case typeAmounts:
		amounts := r.amounts.takeInto(list, length)
		for index := range amounts {
			amounts[index] = Amount{r.readString(), unpackAmount(r.readUnsigned())}
		}
	case typeLabels:
		labels := r.labels.takeInto(list, length)
		for index := range labels {
			labels[index] = Label{r.readString(), r.readString()}
		}
	case typeBodies:
		objects := r.bodies.takeInto(list, length)
		for index := range objects {
			r.readBody(&objects[index], true)
		}
	default:
		for range length {
			r.readMessage(f.items, f.extend(&r.arena, list))
		}
	}
}

// MeasureBlock returns the number of actions in a block and about its size before compression, without decoding it.
// Both are 0 for a malformed block.
func MeasureBlock(data []byte) (actionCount, uncompressedBytes int) {
	reader := &blockReader{fields: data}
	reader.readUnsigned() // The format version.
	count := reader.readUnsigned()
	reader.readBytes(reader.readUnsigned())
	var header zstd.Header
	if header.Decode(data[reader.offset:]) != nil {
		return 0, 0
	}
	return int(count), reader.offset + int(header.FrameContentSize)
}
