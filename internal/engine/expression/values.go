package expression

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/google/cel-go/common/types"
	"github.com/google/cel-go/common/types/ref"
	"github.com/google/cel-go/common/types/traits"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Resolver returns the object that a reference names, or nil if it is unknown.
type Resolver func(Reference) *rules.Object

// errUnknown is the value of a reference to an unknown object.
var errUnknown = errors.New("the object is unknown")

func newDevice(entry *action.Entry) rules.Object {
	return rules.Object{Name: entry.Device, Pool: entry.Pool, Amounts: entry.Amounts, IsAdmin: entry.Admin}
}

// objectValue is an object as a CEL value.
type objectValue struct {
	kind    rules.ObjectKind
	object  *rules.Object
	resolve Resolver
	// hidden has the fields whose value is errHidden.
	hidden sourceSet
}

func (v *objectValue) Type() ref.Type { return objectTypes[v.kind] }

func (v *objectValue) Value() any { return v }

// Equal is never called by a valid expression, because a comparison would read every field.
func (v *objectValue) Equal(ref.Val) ref.Val { return types.NoSuchOverloadErr() }

func (v *objectValue) ConvertToNative(target reflect.Type) (any, error) {
	return nil, fmt.Errorf("a %s cannot be converted to %s", v.kind, target)
}

func (v *objectValue) ConvertToType(target ref.Type) ref.Val {
	if target == types.TypeType {
		return objectTypes[v.kind]
	}
	return types.NoSuchOverloadErr()
}

// Get implements traits.Indexer, for a field that the type checker has found.
func (v *objectValue) Get(name ref.Val) ref.Val {
	selected, _ := findField(v.kind, string(name.(types.String)))
	if v.hidden&(1<<selected.source) != 0 {
		return types.WrapErr(errHidden)
	}
	switch object := v.object; selected.source {
	case fromName:
		return types.String(object.Name)
	case fromTenant:
		return types.String(object.Tenant)
	case fromSystem:
		return types.Bool(object.IsSystem)
	case fromAdmin:
		return types.Bool(object.IsAdmin)
	case fromLabels:
		return newSortedMap(object.Labels, func(label action.Label) (string, ref.Val) { return label.Key, types.String(label.Value) })
	case fromAmounts:
		return newSortedMap(object.Amounts, func(amount action.Amount) (string, ref.Val) { return amount.Name, types.Int(amount.Value) })
	case fromDeviceNames:
		return types.NewStringList(types.DefaultTypeAdapter, object.Names)
	case fromEntries:
		devices := make([]ref.Val, len(object.Entries))
		for index := range devices {
			devices[index] = &objectValue{rules.DeviceObject, new(newDevice(&object.Entries[index])), v.resolve, v.hidden & (1 << fromPool)}
		}
		return types.NewRefValList(types.DefaultTypeAdapter, devices)
	case fromClaims:
		var claims []ref.Val
		for _, id := range object.Names {
			if claim := v.resolve(Reference{Kind: rules.ClaimObject, Key: id}); claim != nil {
				claims = append(claims, &objectValue{rules.ClaimObject, claim, v.resolve, 0})
			}
		}
		return types.NewRefValList(types.DefaultTypeAdapter, claims)
	default:
		reference := selected.source.getReference(v.kind, object)
		if target := v.resolve(reference); target != nil {
			return &objectValue{reference.Kind, target, v.resolve, 0}
		}
		return types.WrapErr(errUnknown)
	}
}

// IsSet implements traits.FieldTester. As in Protocol Buffers, a field is set unless it is empty, false or unknown.
func (v *objectValue) IsSet(name ref.Val) ref.Val {
	switch value := v.Get(name).(type) {
	case *types.Err:
		if errors.Is(value, errHidden) {
			return value
		}
		return types.False
	case types.Bool:
		return value
	case traits.Sizer:
		return types.Bool(value.Size() != types.IntZero)
	default:
		return types.True
	}
}

// sortedMap iterates in the order of its keys, where CEL's own maps have a random order.
type sortedMap struct {
	traits.Mapper
	keys []ref.Val
}

func newSortedMap[E any](sorted []E, convert func(E) (string, ref.Val)) sortedMap {
	keys, entries := make([]ref.Val, len(sorted)), make(map[ref.Val]ref.Val, len(sorted))
	for index, element := range sorted {
		key, value := convert(element)
		keys[index] = types.String(key)
		entries[keys[index]] = value
	}
	return sortedMap{types.NewRefValMap(types.DefaultTypeAdapter, entries), keys}
}

func (m sortedMap) Iterator() traits.Iterator {
	return types.NewRefValList(types.DefaultTypeAdapter, m.keys).Iterator()
}
