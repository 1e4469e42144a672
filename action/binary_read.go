package action

import (
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// varintContinuation is set in every byte of a varint but the last.
const varintContinuation = 0x80

var (
	errMalformedBinary = errors.New("the Protocol Buffers message is truncated or malformed")
	errWireType        = errors.New("has the wrong wire type")
)

// ParseBinary decodes and validates an ActionBatch. An error is a *LineError.
// The actions alias data, which must not change afterwards.
func ParseBinary(data []byte) ([]Action, error) { return new(Parser).ParseBinary(data) }

// ParseBinary is the function ParseBinary, and can also return the error of Reserve.
func (p *Parser) ParseBinary(data []byte) ([]Action, error) {
	actions, err := p.newActions(countBinaryActions(data))
	if err != nil {
		return nil, err
	}
	for record := (wireRecord{rest: data}); len(record.rest) > 0; {
		actions = append(actions, Action{})
		if err := p.readBatchRecord(&record, &actions[len(actions)-1]); err != nil {
			return nil, &LineError{len(actions), err}
		}
	}
	return p.finishActions(actions)
}

// countBinaryActions counts the leading records of data that are long enough to be valid actions.
func countBinaryActions(data []byte) int {
	const minActionBytes = 6
	count := 0
	for record := (wireRecord{rest: data}); record.advance() && len(record.payload) >= minActionBytes; {
		count++
	}
	return count
}

// wireRecord is a cursor over the varint and length-delimited records of a message.
type wireRecord struct {
	number   uint64
	isVarint bool
	integer  uint64
	payload  []byte
	rest     []byte
}

// advance reads the next record and reports whether it is well-formed.
func (r *wireRecord) advance() bool {
	var tag, integer uint64
	rest := r.rest
	if len(rest) >= 2 && rest[0]|rest[1] < varintContinuation {
		tag, integer, rest = uint64(rest[0]), uint64(rest[1]), rest[2:]
	} else {
		var tagBytes, integerBytes int
		if tag, tagBytes = protowire.ConsumeVarint(rest); tagBytes < 0 {
			return false
		}
		if integer, integerBytes = protowire.ConsumeVarint(rest[tagBytes:]); integerBytes < 0 {
			return false
		}
		rest = rest[tagBytes+integerBytes:]
	}
	r.number, r.integer, r.isVarint = tag>>3, integer, protowire.Type(tag&7) == protowire.VarintType
	if r.isVarint {
		r.payload, r.rest = nil, rest
		return true
	}
	if protowire.Type(tag&7) != protowire.BytesType || integer > uint64(len(rest)) {
		return false
	}
	r.payload, r.rest = rest[:integer], rest[integer:]
	return true
}

func (p *Parser) readBatchRecord(record *wireRecord, decoded *Action) error {
	if !record.advance() || record.number != batchActionsNumber || record.isVarint {
		return errMalformedBinary
	}
	if len(record.payload) > MaxLineBytes {
		return ErrTooLarge
	}
	if err := p.readBinaryAction(record.payload, decoded); err != nil {
		return err
	}
	return decoded.Normalize()
}

func (p *Parser) readBinaryAction(data []byte, decoded *Action) error {
	decoded.PrevVersion = absent
	err := p.readBinaryMessage(data, actionSchema, decoded, &decoded.Body)
	decoded.applyDefaults()
	return err
}

// readBinaryMessage reads data into message. If body is not nil, data may also have one body field.
func (p *Parser) readBinaryMessage(data []byte, fields schema, message any, body *Body) error {
	record := wireRecord{rest: data}
	for len(record.rest) > 0 {
		if !record.advance() {
			return errMalformedBinary
		}
		if index := record.number - 1; index < uint64(len(fields)) {
			if err := p.readBinaryField(&record, fields[index].locate(message)); err != nil {
				return wrapField(fields[index].name, err)
			}
			continue
		}
		kind := Kind(min(record.number-bodyNumberOffset, math.MaxUint8))
		if body == nil || !kind.isValid() || record.isVarint {
			return fmt.Errorf("unknown field number %d", record.number)
		}
		if err := p.addBody(body, kind, message == nil); err != nil {
			return err
		}
		if err := p.readBinaryMessage(record.payload, bodySchemas[kind], *body, nil); err != nil {
			return wrapField(kind.String(), err)
		}
	}
	return nil
}

func (p *Parser) readBinaryField(record *wireRecord, pointer any) error {
	if record.isVarint {
		return storeBinaryInteger(int64(record.integer), pointer)
	}
	if err := p.addItem(pointer); err != nil {
		return err
	}
	switch value := pointer.(type) {
	case *string:
		*value = aliasString(record.payload)
	case *[]string:
		*p.strings.extend(value) = aliasString(record.payload)
	case *Amounts:
		return p.readBinaryMessage(record.payload, amountSchema, p.amounts.extend((*[]Amount)(value)), nil)
	case *Labels:
		return p.readBinaryMessage(record.payload, labelSchema, p.labels.extend((*[]Label)(value)), nil)
	case *[]Body:
		*value = append(*value, nil)
		return p.readBinaryMessage(record.payload, nil, nil, &(*value)[len(*value)-1])
	case *versionField, *prevVersionField, *timeField, *int64, *int, *bool:
		return errWireType
	default:
		fields, message := p.extendMessages(pointer)
		return p.readBinaryMessage(record.payload, fields, message, nil)
	}
	return nil
}

// The entries of a Protocol Buffers map.
var (
	amountSchema = schema{
		{"key", required, func(m any) any { return &m.(*Amount).Name }},
		{"value", optional, func(m any) any { return &m.(*Amount).Value }},
	}
	labelSchema = schema{
		{"key", required, func(m any) any { return &m.(*Label).Key }},
		{"value", optional, func(m any) any { return &m.(*Label).Value }},
	}
)

func storeBinaryInteger(integer int64, pointer any) error {
	switch value := pointer.(type) {
	case *int64:
		*value = integer
	case *versionField:
		*value = versionField(integer)
	case *prevVersionField:
		if integer < 0 {
			return fmt.Errorf("%d is negative", integer)
		}
		value.PrevVersion = integer
	case *timeField:
		*value = timeField(integer)
	case *int:
		*value = int(integer)
	case *bool:
		*value = integer != 0
	default:
		return errWireType
	}
	return nil
}
