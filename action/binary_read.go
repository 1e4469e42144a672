package action

import (
	"errors"
	"fmt"
	"math"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

var (
	errMalformedBinary = errors.New("the Protocol Buffers message is truncated or malformed")
	errWireType        = errors.New("has the wrong wire type")
)

// ParseBinary decodes and validates an ActionBatch. An error is a *LineError.
// The actions alias data, which must not change afterwards.
func ParseBinary(data []byte) ([]Action, error) { return new(Parser).ParseBinary(data) }

// ParseStoredBinary is ParseBinary without the limit MaxLineBytes, which the binary form of an accepted JSON line can exceed.
func ParseStoredBinary(data []byte) ([]Action, error) {
	return (&Parser{isSizeUnlimited: true}).ParseBinary(data)
}

// ParseBinary is the function ParseBinary, and can also return the error of Reserve.
func (p *Parser) ParseBinary(data []byte) ([]Action, error) {
	actions, err := p.newActions(countBinaryActions(data) + 1) // An invalid action needs an element too.
	if err != nil {
		return nil, err
	}
	for offset := 0; offset < len(data); {
		var payload []byte
		actions = extendActions(actions)
		payload, offset = readBatchRecord(data, offset)
		if offset < 0 {
			return nil, &LineError{len(actions), errMalformedBinary}
		}
		if err := p.readValidAction(payload, &actions[len(actions)-1]); err != nil {
			return nil, &LineError{len(actions), err}
		}
	}
	return p.finishActions(actions)
}

// countBinaryActions counts the leading records of data that are long enough to be valid actions.
func countBinaryActions(data []byte) int {
	const minActionBytes = 6
	count := 0
	for payload, offset := readBatchRecord(data, 0); len(payload) >= minActionBytes; payload, offset = readBatchRecord(data, offset) {
		count++
	}
	return count
}

// readRecord reads the varint or length-delimited record at offset. integer is its value or the length of its
// payload, which ends at next. next is negative if the record is malformed.
func readRecord(data []byte, offset int) (tag, integer uint64, next int) {
	if offset < len(data) && data[offset] < varintContinuation {
		tag, next = uint64(data[offset]), offset+1
	} else {
		tag, next = readVarint(data, offset)
		if next < 0 {
			return 0, 0, next
		}
	}
	integer, next = readVarint(data, next)
	switch {
	case next < 0 || tag&7 == uint64(protowire.VarintType):
		return tag, integer, next
	case tag&7 == uint64(protowire.BytesType) && integer <= uint64(len(data)-next):
		return tag, integer, next + int(integer)
	default:
		return 0, 0, -1
	}
}

// readBatchRecord returns the encoded action at offset of an ActionBatch. next is negative if there is none.
func readBatchRecord(data []byte, offset int) (payload []byte, next int) {
	tag, length, next := readRecord(data, offset)
	if next < 0 || tag != protowire.EncodeTag(batchActionsNumber, protowire.BytesType) {
		return nil, -1
	}
	return data[next-int(length) : next], next
}

func (p *Parser) readValidAction(data []byte, decoded *Action) error {
	if len(data) > MaxLineBytes && !p.isSizeUnlimited {
		return ErrTooLarge
	}
	if err := p.readBinaryAction(data, decoded); err != nil {
		return err
	}
	return p.normalizeAction(decoded)
}

func (p *Parser) readBinaryAction(data []byte, decoded *Action) error {
	decoded.PrevVersion = absent
	err := p.readBinaryMessage(data, actionSchema, unsafe.Pointer(decoded), &decoded.Body)
	decoded.applyDefaults()
	return err
}

// readBinaryMessage reads data into message. If body is not nil, data may also have one body field.
func (p *Parser) readBinaryMessage(data []byte, s *schema, message unsafe.Pointer, body *Body) error {
	for offset := 0; offset < len(data); {
		// Most records are a short string.
		if rest := data[offset:]; len(rest) >= 2 && rest[0]|rest[1] < varintContinuation && int(rest[1]) <= len(rest)-2 {
			if index := uint(rest[0]>>3) - 1; index < uint(len(s.fields)) && s.fields[index].valueType == typeString && rest[0]&7 == byte(protowire.BytesType) {
				*(*string)(s.fields[index].getAddress(message)) = aliasString(rest[2:][:rest[1]])
				offset += 2 + int(rest[1])
				continue
			}
		}
		tag, integer, next := readRecord(data, offset)
		offset = next
		if offset < 0 {
			return errMalformedBinary
		}
		isVarint, index := tag&7 == uint64(protowire.VarintType), tag>>3-1
		var payload []byte
		if !isVarint {
			payload = data[offset-int(integer) : offset]
		}
		if index >= uint64(len(s.fields)) {
			if err := p.readBinaryBody(tag, payload, s, body); err != nil {
				return err
			}
			continue
		}
		var err error
		switch f := &s.fields[index]; {
		case isVarint:
			err = storeBinaryInteger(int64(integer), f, f.getAddress(message))
		case f.valueType == typeString:
			*(*string)(f.getAddress(message)) = aliasString(payload)
		default:
			err = p.readBinaryItem(payload, f, f.getAddress(message))
		}
		if err != nil {
			return wrapField(s.fields[index].name, err)
		}
	}
	return nil
}

func (p *Parser) readBinaryBody(tag uint64, payload []byte, parent *schema, body *Body) error {
	kind := Kind(min(tag>>3-bodyNumberOffset, math.MaxUint8))
	if body == nil || !kind.isValid() || tag&7 != uint64(protowire.BytesType) {
		return fmt.Errorf("unknown field number %d", tag>>3)
	}
	message, err := p.addBody(parent, body, kind)
	if err != nil {
		return err
	}
	if err := p.readBinaryMessage(payload, kindTable[kind].schema, message, nil); err != nil {
		return wrapField(kind.String(), err)
	}
	return nil
}

// readBinaryItem appends the item in payload to list.
func (p *Parser) readBinaryItem(payload []byte, f *field, list unsafe.Pointer) error {
	if err := p.addBytes(f.itemBytes); err != nil {
		return err
	}
	switch f.valueType {
	case typeStrings:
		*p.strings.extend((*[]string)(list)) = aliasString(payload)
		return nil
	case typeAmounts:
		return p.readBinaryMessage(payload, amountSchema, unsafe.Pointer(p.amounts.extend((*[]Amount)(list))), nil)
	case typeLabels:
		return p.readBinaryMessage(payload, labelSchema, unsafe.Pointer(p.labels.extend((*[]Label)(list))), nil)
	case typeBodies:
		return p.readBinaryMessage(payload, f.items, nil, p.bodies.extend((*[]Body)(list)))
	case typeMessages:
		return p.readBinaryMessage(payload, f.items, f.extend(&p.arena, list), nil)
	default:
		return errWireType
	}
}

func storeBinaryInteger(integer int64, f *field, value unsafe.Pointer) error {
	switch f.valueType {
	case typeAmount, typeVersion, typeTime:
		*(*int64)(value) = integer
	case typePrevVersion:
		if integer < 0 {
			return fmt.Errorf("%d is negative", integer)
		}
		*(*int64)(value) = integer
	case typeInt:
		*(*int)(value) = int(integer)
	case typeBool:
		*(*bool)(value) = integer != 0
	default:
		return errWireType
	}
	return nil
}
