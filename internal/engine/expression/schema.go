// Package expression compiles and evaluates the CEL expressions of own rules, over typed views of a ledger's objects,
// and those of own counters, over JSON objects.
//
// The result of a rule depends only on the fields that its Reads lists, and never on a clock, a time zone or the order
// of a Go map. So every node computes the same result, and may reuse it for any subject with the same inputs.
package expression

import (
	"slices"

	"github.com/google/cel-go/common/types"

	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// source says which part of a rules.Object a field shows.
type source uint8

const (
	fromName source = iota
	fromTenant
	fromSystem
	fromAdmin
	fromLabels
	fromAmounts
	fromDeviceNames
	fromNamespace
	fromNode
	fromPool
	fromEntries
	fromClaims
)

// field is one field of a view.
type field struct {
	name   string
	source source
}

// schema has the fields of each view.
var schema = [rules.ObjectKindCount][]field{
	rules.NamespaceObject: {{"name", fromName}, {"tenant", fromTenant}, {"labels", fromLabels}, {"system", fromSystem}},
	rules.NodeObject:      {{"name", fromName}, {"tenant", fromTenant}, {"labels", fromLabels}, {"capacity", fromAmounts}},
	rules.PoolObject:      {{"name", fromName}, {"tenant", fromTenant}, {"node", fromNode}, {"devices", fromDeviceNames}},
	rules.DeviceObject:    {{"name", fromName}, {"pool", fromPool}, {"amounts", fromAmounts}, {"admin", fromAdmin}},
	rules.ClaimObject:     {{"name", fromName}, {"tenant", fromTenant}, {"namespace", fromNamespace}, {"devices", fromEntries}},
	rules.PodObject: {
		{"name", fromName}, {"tenant", fromTenant}, {"namespace", fromNamespace}, {"node", fromNode}, {"requests", fromAmounts},
		{"claims", fromClaims},
	},
}

var objectTypes = [rules.ObjectKindCount]*types.Type{
	rules.NamespaceObject: types.NewObjectType("Namespace"),
	rules.NodeObject:      types.NewObjectType("Node"),
	rules.PoolObject:      types.NewObjectType("Pool"),
	rules.DeviceObject:    types.NewObjectType("Device"),
	rules.ClaimObject:     types.NewObjectType("Claim"),
	rules.PodObject:       types.NewObjectType("Pod"),
}

// SubjectKinds lists the kinds that a rule can be about.
var SubjectKinds = []rules.ObjectKind{rules.NamespaceObject, rules.NodeObject, rules.PoolObject, rules.ClaimObject, rules.PodObject}

// FindSubjectKind returns the element of SubjectKinds that is called name.
func FindSubjectKind(name string) (rules.ObjectKind, bool) {
	index := slices.IndexFunc(SubjectKinds, func(kind rules.ObjectKind) bool { return kind.String() == name })
	return SubjectKinds[max(index, 0)], index >= 0
}

const clusterVariable = "cluster"

// getVariable returns the name of a subject in an expression.
func getVariable(kind rules.ObjectKind) string {
	if kind == rules.NamespaceObject {
		return "ns" // CEL reserves the word "namespace".
	}
	return kind.String()
}

func findObjectKind(typeName string) (rules.ObjectKind, bool) {
	index := slices.IndexFunc(objectTypes[:], func(objectType *types.Type) bool { return objectType.TypeName() == typeName })
	return rules.ObjectKind(max(index, 0)), index >= 0
}

func findField(kind rules.ObjectKind, name string) (field, bool) {
	index := slices.IndexFunc(schema[kind], func(candidate field) bool { return candidate.name == name })
	return schema[kind][max(index, 0)], index >= 0
}

func (s source) getType() *types.Type {
	switch s {
	case fromName, fromTenant:
		return types.StringType
	case fromSystem, fromAdmin:
		return types.BoolType
	case fromLabels:
		return types.NewMapType(types.StringType, types.StringType)
	case fromAmounts:
		return types.NewMapType(types.StringType, types.IntType)
	case fromDeviceNames:
		return types.NewListType(types.StringType)
	case fromEntries:
		return types.NewListType(objectTypes[rules.DeviceObject])
	case fromClaims:
		return types.NewListType(objectTypes[rules.ClaimObject])
	default:
		return objectTypes[s.getReference(0, new(rules.Object)).Kind]
	}
}

// Reference names an object that another refers to.
type Reference struct {
	Kind rules.ObjectKind
	Key  string
	// IsRetaining reports that the referrer keeps the object in force after its deletion. Any other reference finds a
	// deleted object unknown, since the ledger can forget it at any time.
	IsRetaining bool
}

// getReference returns the value of fromNamespace, fromNode or fromPool in an object of kind.
func (s source) getReference(kind rules.ObjectKind, object *rules.Object) Reference {
	switch s {
	case fromNamespace:
		return Reference{rules.NamespaceObject, object.Namespace, true}
	case fromNode:
		return Reference{rules.NodeObject, object.Node, kind == rules.PodObject}
	default:
		return Reference{rules.PoolObject, object.Pool, !object.IsAdmin}
	}
}

// typeProvider adds the views to CEL's standard types.
type typeProvider struct{ types.Provider }

func (p typeProvider) FindStructType(typeName string) (*types.Type, bool) {
	if kind, found := findObjectKind(typeName); found {
		return types.NewTypeTypeWithParam(objectTypes[kind]), true
	}
	return p.Provider.FindStructType(typeName)
}

func (p typeProvider) FindStructFieldType(typeName, fieldName string) (*types.FieldType, bool) {
	kind, isView := findObjectKind(typeName)
	selected, found := findField(kind, fieldName)
	if !isView || !found {
		return nil, false
	}
	// Without accessors, CEL reads the field through objectValue.Get.
	return &types.FieldType{Type: selected.source.getType()}, true
}
