package action

import (
	"fmt"
	"reflect"
	"slices"
	"unsafe"
)

// This file has the types by which the codecs address the fields of a message. Offsets are faster than
// accessor functions (journal/action-encodings.md). Each offset and
// value type is derived from a typed pointer, so a schema cannot disagree with its struct.

// A schema describes one message type. Validation, the digest and all three encodings are driven by it.
type schema struct {
	// A field's Protocol Buffers number is its index plus 1, and blocks store fields in this order: a new field goes
	// at the end and needs a new block format version.
	fields []field
	// denseCount is the number of leading fields that every format stores.
	denseCount int
	// format4Count and format5Count are the numbers of leading fields that those formats can store.
	format4Count, format5Count int
	// container is set for a message that consists of one body.
	container containers
	// size is that of the Go struct.
	size uintptr
	// kind is 0 unless the message is a body.
	kind Kind
	// check, if set, validates a message whose fields are each valid.
	check func(message unsafe.Pointer) error
}

// field describes one field of a message.
type field struct {
	valueType valueType
	flags     fieldFlags
	// context is equal for the fields of one name, and below maxFieldNames.
	context uint8
	offset  uintptr
	key     keyPattern
	name    string
	// itemBytes is the size of an item of a list or map.
	itemBytes uintptr
	// items is set for typeMessages and typeBodies, and extend for typeMessages. extend appends a zero message to list, and returns its address.
	items  *schema
	extend func(a *arena, list unsafe.Pointer) unsafe.Pointer
}

// valueType selects the Go type and the encoding of a field.
type valueType uint8

const (
	typeString      valueType = iota // string
	typeBool                         // bool
	typeInt                          // int
	typeAmount                       // int64
	typeVersion                      // Action.Version
	typePrevVersion                  // Action.PrevVersion, which defaults to, and is stored relative to, Version
	typeTime                         // Action.Time
	typeStrings                      // []string
	typeAmounts                      // []Amount
	typeLabels                       // []Label
	typeBodies                       // []Body
	typeMessages                     // a slice of the structs that field.items describes
)

type fieldFlags uint8

const (
	optional     fieldFlags = 0
	required     fieldFlags = 1 << iota // a string that must not be empty
	positive                            // an integer that must not be 0 when it is stated
	unitMap                             // labels whose values are display units
	sinceFormat4                        // a field that blocks store only if it is set, and those of format 3 never
	sinceFormat5                        // the same, and a block that stores one has format 5
	sinceFormat6                        // the same for format 6
)

// defineSchema returns the schema of T. listFields describes the fields of the T that it gets. check may be nil.
func defineSchema[T any](listFields func(*T) []field, check func(*T) error) *schema {
	prototype := new(T)
	s := &schema{fields: listFields(prototype), size: unsafe.Sizeof(*prototype)}
	for index := range s.fields {
		f := &s.fields[index]
		f.offset, f.context = f.offset-uintptr(unsafe.Pointer(prototype)), registerFieldName(f.name)
		f.key = newKeyPattern(f.name)
		if f.flags&(sinceFormat4|sinceFormat5|sinceFormat6) == 0 {
			s.denseCount = index + 1
		}
		if f.flags&(sinceFormat5|sinceFormat6) == 0 {
			s.format4Count = index + 1
		}
		if f.flags&sinceFormat6 == 0 {
			s.format5Count = index + 1
		}
	}
	if body, isBody := any(prototype).(Body); isBody {
		s.kind = body.Kind()
	}
	if check != nil {
		s.check = func(message unsafe.Pointer) error { return check((*T)(message)) }
	}
	return s
}

const maxFieldNames = 96

// fieldNames is only appended to while the package initializes.
var fieldNames []string

func registerFieldName(name string) (index uint8) {
	if !slices.Contains(fieldNames, name) {
		fieldNames = append(fieldNames, name)
	}
	if len(fieldNames) > maxFieldNames {
		panic("the schemas have more than maxFieldNames distinct field names")
	}
	return uint8(slices.Index(fieldNames, name))
}

// newField describes the string, bool, int, map or list at pointer.
func newField[T any](name string, flags fieldFlags, pointer *T) field {
	f := field{name: name, flags: flags, offset: uintptr(unsafe.Pointer(pointer))}
	switch any(pointer).(type) {
	case *string, *Operator, *Family, *Ingress:
		f.valueType = typeString
	case *bool:
		f.valueType = typeBool
	case *int:
		f.valueType = typeInt
	case *[]string:
		f.valueType = typeStrings
	case *Amounts:
		f.valueType = typeAmounts
	case *Labels:
		f.valueType = typeLabels
	default:
		panic(fmt.Sprintf("field %s has the unsupported type %T", name, *pointer))
	}
	if f.isList() {
		f.itemBytes = reflect.TypeFor[T]().Elem().Size()
	}
	return f
}

func newInt64Field(name string, encoding valueType, pointer *int64) field {
	return field{name: name, valueType: encoding, offset: uintptr(unsafe.Pointer(pointer))}
}

// newBodiesField describes a list of the bodies that items admits.
func newBodiesField(name string, pointer *[]Body, items *schema) field {
	return field{name: name, valueType: typeBodies, offset: uintptr(unsafe.Pointer(pointer)), itemBytes: unsafe.Sizeof(Body(nil)), items: items}
}

// newMessagesField describes a list of the messages that items describes, allocated from the slab of getSlab.
func newMessagesField[T any](name string, pointer *[]T, items *schema, getSlab func(*arena) *slab[T]) field {
	return field{
		name: name, valueType: typeMessages, offset: uintptr(unsafe.Pointer(pointer)),
		itemBytes: items.size, items: items,
		extend: func(a *arena, list unsafe.Pointer) unsafe.Pointer {
			return unsafe.Pointer(getSlab(a).extend((*[]T)(list)))
		},
	}
}

func (f *field) isList() bool { return f.valueType >= typeStrings }

// getAddress returns the address of the field in message.
func (f *field) getAddress(message unsafe.Pointer) unsafe.Pointer {
	return unsafe.Add(message, f.offset)
}

// countItems returns the length of the slice at list, whatever its item type.
func countItems(list unsafe.Pointer) int { return len(*(*[]struct{})(list)) }

// locateItem returns the address of an existing item of the field's slice at list.
func (f *field) locateItem(list unsafe.Pointer, index int) unsafe.Pointer {
	return unsafe.Add(unsafe.Pointer(unsafe.SliceData(*(*[]struct{})(list))), uintptr(index)*f.itemBytes)
}

// findField returns the index of the field called name, or -1.
func (s *schema) findField(name string) int {
	for index := range s.fields {
		if s.fields[index].name == name {
			return index
		}
	}
	return -1
}
