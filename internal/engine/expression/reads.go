package expression

import (
	"encoding/binary"
	"slices"

	"github.com/google/cel-go/common/ast"
	"github.com/google/cel-go/common/operators"
	"github.com/google/cel-go/common/types"

	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Reads lists, for each kind, the fields that a rule can read. They are sorted by source.
type Reads [rules.ObjectKindCount][]fieldRead

type fieldRead struct {
	source source
	// keys, unless it is nil, has the only keys of a map that are read, sorted.
	keys []string
}

// NewUsageReads returns what a sum reads of a pod's request for resource, or of the devices of a claim.
func NewUsageReads(kind rules.ObjectKind, resource string, readsNodeLabels bool) *Reads {
	reads := new(Reads)
	reads.add(kind, fromTenant, "", false)
	if kind == rules.PodObject {
		reads.add(kind, fromAmounts, resource, true)
	} else {
		reads.add(kind, fromEntries, "", false)
	}
	if !readsNodeLabels {
		return reads
	}
	reads.add(rules.NodeObject, fromLabels, "", false)
	if kind == rules.PodObject {
		reads.add(kind, fromNode, "", false)
	} else {
		reads.add(rules.DeviceObject, fromPool, "", false)
		reads.add(rules.PoolObject, fromNode, "", false)
	}
	return reads
}

// add records a read of the field, or of the key of a map if hasKey is set.
func (r *Reads) add(kind rules.ObjectKind, from source, key string, hasKey bool) {
	index, found := slices.BinarySearchFunc(r[kind], from, func(read fieldRead, from source) int { return int(read.source) - int(from) })
	if !found {
		r[kind] = slices.Insert(r[kind], index, fieldRead{from, []string{}})
	}
	if read := &r[kind][index]; !hasKey {
		read.keys = nil
	} else if position, isListed := slices.BinarySearch(read.keys, key); read.keys != nil && !isListed {
		read.keys = slices.Insert(read.keys, position, key)
	}
}

// addExpression records the reads of one node of a checked expression.
func (r *Reads) addExpression(expression ast.NavigableExpr) {
	operand, name, isSelection := splitSelection(expression)
	if !isSelection {
		return
	}
	kind, isView := findObjectKind(unwrapOptional(operand.Type()).TypeName())
	if !isView {
		return
	}
	selected, _ := findField(kind, name)
	key, hasKey := "", false
	if parent, hasParent := expression.Parent(); hasParent && !isPresenceTest(expression) && selected.source.getType().Kind() == types.MapKind {
		_, key, hasKey = splitSelection(parent)
	}
	r.add(kind, selected.source, key, hasKey)
}

func isPresenceTest(expression ast.Expr) bool {
	return expression.Kind() == ast.SelectKind && expression.AsSelect().IsTestOnly()
}

// splitSelection recognizes operand.key, operand['key'], their optional forms, and 'key' in operand.
func splitSelection(expression ast.NavigableExpr) (operand ast.NavigableExpr, key string, isSelection bool) {
	children := expression.Children()
	if expression.Kind() == ast.SelectKind {
		return children[0], expression.AsSelect().FieldName(), true
	}
	if expression.Kind() != ast.CallKind {
		return nil, "", false
	}
	var argument ast.NavigableExpr
	switch expression.AsCall().FunctionName() {
	case operators.OptSelect, operators.Index, operators.OptIndex:
		operand, argument = children[0], children[1]
	case operators.In:
		operand, argument = children[1], children[0]
	default:
		return nil, "", false
	}
	literal, isString := argument.AsLiteral().(types.String)
	return operand, string(literal), isString
}

func unwrapOptional(wrapped *types.Type) *types.Type {
	for wrapped.TypeName() == types.OptionalType.TypeName() {
		wrapped = wrapped.Parameters()[0]
	}
	return wrapped
}

func (r *Reads) hasRead(kind rules.ObjectKind, from source) bool {
	return slices.ContainsFunc(r[kind], func(read fieldRead) bool { return read.source == from })
}

// Follows reports whether the rule follows a reference from an object of the kind referrer to one of the kind target.
func (r *Reads) Follows(referrer, target rules.ObjectKind) bool {
	switch target {
	case rules.NamespaceObject:
		return r.hasRead(referrer, fromNamespace)
	case rules.NodeObject:
		return r.hasRead(referrer, fromNode)
	case rules.PoolObject:
		return referrer == rules.ClaimObject && r.hasRead(rules.DeviceObject, fromPool)
	default:
		return target == rules.ClaimObject && r.hasRead(referrer, fromClaims)
	}
}

// HasUniqueInputs reports whether the rule reads the name of a pod or claim, so that few subjects share a result.
func (r *Reads) HasUniqueInputs() bool {
	return r.hasRead(rules.PodObject, fromName) || r.hasRead(rules.ClaimObject, fromName)
}

// ReferenceEncoder encodes the objects that another refers to.
type ReferenceEncoder interface {
	// AppendReference appends what stands for the inputs of an object. It appends nothing if that is unknown.
	AppendReference(encoded []byte, reference Reference) []byte
}

// AppendInputs appends the values that the rule can read of object. Subjects with equal encodings have equal results.
func (r *Reads) AppendInputs(encoded []byte, kind rules.ObjectKind, object *rules.Object, references ReferenceEncoder) []byte {
	for index := range r[kind] {
		switch read := &r[kind][index]; read.source {
		case fromName:
			encoded = appendText(encoded, object.Name)
		case fromTenant:
			encoded = appendText(encoded, object.Tenant)
		case fromSystem:
			encoded = appendFlag(encoded, object.IsSystem)
		case fromAdmin:
			encoded = appendFlag(encoded, object.IsAdmin)
		case fromLabels:
			for _, label := range object.Labels {
				if read.hasKey(label.Key) {
					encoded = appendText(appendText(appendFlag(encoded, true), label.Key), label.Value)
				}
			}
		case fromAmounts:
			for _, amount := range object.Amounts {
				if read.hasKey(amount.Name) {
					encoded = binary.LittleEndian.AppendUint64(appendText(appendFlag(encoded, true), amount.Name), uint64(amount.Value))
				}
			}
		case fromDeviceNames:
			for _, name := range object.Names {
				encoded = appendText(appendFlag(encoded, true), name)
			}
		case fromEntries:
			for index := range object.Entries {
				device := newDevice(&object.Entries[index])
				encoded = r.AppendInputs(appendFlag(encoded, true), rules.DeviceObject, &device, references)
			}
		case fromClaims:
			for _, id := range object.Names {
				encoded = appendElement(encoded, Reference{Kind: rules.ClaimObject, Key: id}, references)
			}
		default:
			encoded = appendElement(encoded, read.source.getReference(kind, object), references)
		}
		// Each element of a list starts with true, so this ends it.
		encoded = appendFlag(encoded, false)
	}
	return encoded
}

func (r *fieldRead) hasKey(key string) bool { return r.keys == nil || slices.Contains(r.keys, key) }

// appendElement appends a known object as an element of a list.
func appendElement(encoded []byte, reference Reference, references ReferenceEncoder) []byte {
	extended := references.AppendReference(appendFlag(encoded, true), reference)
	if len(extended) == len(encoded)+1 {
		return extended[:len(encoded)]
	}
	return extended
}

func appendText(encoded []byte, text string) []byte {
	return append(binary.AppendUvarint(encoded, uint64(len(text))), text...)
}

func appendFlag(encoded []byte, flag bool) []byte {
	if flag {
		return append(encoded, 1)
	}
	return append(encoded, 0)
}
