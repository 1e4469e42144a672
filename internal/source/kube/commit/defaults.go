package commit

import (
	"cmp"
	"context"
	"maps"
	"reflect"
	"slices"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
)

// Defaults maps each version of a custom kind to the part of its schema that has defaults. The API server applies them when it
// reads an object, so etcd lacks those that the definition gained after the object's last write.
type Defaults map[string]*schemaDefaults

// schemaDefaults is one node of a schema. It is nil if neither that node nor one below it has a default.
type schemaDefaults struct {
	value                       any
	isNullable                  bool
	properties                  map[string]*schemaDefaults
	items, additionalProperties *schemaDefaults
}

// ParseDefaults returns those of an object of Definitions, or nil if it has none.
func ParseDefaults(definition Object) Defaults {
	defaults, hasDefault := Defaults{}, false
	spec := getMapField(definition.(*unstructured.Unstructured).Object, "spec")
	versions, _ := spec["versions"].([]any)
	for _, entry := range versions {
		version, _ := entry.(map[string]any)
		schema := getMapField(version, "schema")
		if schema == nil {
			// In v1beta1, a schema that all versions share is stated once.
			schema = getMapField(spec, "validation")
		}
		name, _ := version["name"].(string)
		defaults[name] = parseSchemaDefaults(getMapField(schema, "openAPIV3Schema"))
		hasDefault = hasDefault || defaults[name] != nil
	}
	if !hasDefault {
		return nil
	}
	return defaults
}

// SelectForServedObjects returns d if all versions have equal defaults, and otherwise nil. The API server defaults an object by the
// version in which it is stored, which a served object does not show.
func (d Defaults) SelectForServedObjects() Defaults {
	schemas := slices.Collect(maps.Values(d))
	if slices.ContainsFunc(schemas, func(schema *schemaDefaults) bool { return !reflect.DeepEqual(schema, schemas[0]) }) {
		return nil
	}
	return d
}

// StoredObjectSource is a Source whose custom objects are as etcd stores them, without conversion or defaults.
type StoredObjectSource interface {
	Source
	// MarkStoredObjects does nothing.
	MarkStoredObjects()
}

// DefaultingSource is a Source that fills in the defaults of the schema that it has loaded, also at an earlier revision.
type DefaultingSource interface {
	Source
	// VerifySchema returns ErrNotServed while kind is served with a schema from before revision, whose commit changed it.
	VerifySchema(ctx context.Context, kind *Kind, revision int64) error
	// ReadDefaults returns those of the newest definition of kind, or kind.Defaults if that was deleted.
	ReadDefaults(ctx context.Context, kind *Kind) (Defaults, error)
}

// getMapField returns nil if the field is absent or has another type.
func getMapField(fields map[string]any, name string) map[string]any {
	value, _ := fields[name].(map[string]any)
	return value
}

func parseSchemaDefaults(schema map[string]any) *schemaDefaults {
	if schema == nil {
		return nil
	}
	parsed := &schemaDefaults{
		value: schema["default"], isNullable: schema["nullable"] == true, properties: map[string]*schemaDefaults{},
		items: parseSchemaDefaults(getMapField(schema, "items")), additionalProperties: parseSchemaDefaults(getMapField(schema, "additionalProperties")),
	}
	properties := getMapField(schema, "properties")
	for name := range properties {
		if property := parseSchemaDefaults(getMapField(properties, name)); property != nil {
			parsed.properties[name] = property
		}
	}
	if parsed.value == nil && len(parsed.properties) == 0 && parsed.items == nil && parsed.additionalProperties == nil {
		return nil
	}
	return parsed
}

// ApplyDefaults returns object with the defaults of its version. It does not modify object.
func (d Defaults) ApplyDefaults(object Object) Object {
	content, isUnstructured := object.(*unstructured.Unstructured)
	if len(d) == 0 || !isUnstructured {
		return object
	}
	content = content.DeepCopy()
	d[content.GroupVersionKind().Version].applyDefaults(content.Object)
	return content
}

// applyDefaults modifies value and returns it, or the default that replaces it. It follows Default in
// k8s.io/apiextensions-apiserver/pkg/apiserver/schema/defaulting.
func (s *schemaDefaults) applyDefaults(value any) any {
	if s == nil {
		return value
	}
	if value == nil && !s.isNullable {
		value = runtime.DeepCopyJSONValue(s.value)
	}
	switch typed := value.(type) {
	case map[string]any:
		for name, property := range s.properties {
			if field, found := typed[name]; found {
				typed[name] = property.applyDefaults(field)
			} else if property.value != nil {
				typed[name] = property.applyDefaults(runtime.DeepCopyJSONValue(property.value))
			}
		}
		// A structural schema has either properties or additionalProperties.
		for name, field := range typed {
			typed[name] = s.additionalProperties.applyDefaults(field)
		}
	case []any:
		for index, item := range typed {
			typed[index] = s.items.applyDefaults(item)
		}
	}
	return value
}

// RemoveDefaults returns object without each field that equals its default in any version. It does not modify object.
func (d Defaults) RemoveDefaults(object Object) Object {
	content := object.(*unstructured.Unstructured).DeepCopy()
	for _, version := range slices.Sorted(maps.Keys(d)) {
		d[version].removeDefaults(content.Object)
	}
	return content
}

// removeDefaults modifies value.
func (s *schemaDefaults) removeDefaults(value any) {
	if s == nil {
		return
	}
	switch typed := value.(type) {
	case map[string]any:
		for name, field := range typed {
			property := s.properties[name]
			if property != nil && property.value != nil && reflect.DeepEqual(field, property.applyDefaults(runtime.DeepCopyJSONValue(property.value))) {
				delete(typed, name)
			} else {
				cmp.Or(property, s.additionalProperties).removeDefaults(field)
			}
		}
	case []any:
		for _, item := range typed {
			s.items.removeDefaults(item)
		}
	}
}
