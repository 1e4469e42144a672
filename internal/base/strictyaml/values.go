package strictyaml

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/to-harbor/plimsoll/internal/base/timetext"
)

// freeText is the target of values that may be empty: labels, the contents of selectors, and fields of an unknown type.
type freeText string

var freeTextType = reflect.TypeFor[freeText]()

// fieldPath locates a value for error messages.
type fieldPath struct {
	// key is the nearest mapping key, and text the whole path, which is empty for the root.
	key, text string
}

func (p fieldPath) appendKey(key string) fieldPath {
	return fieldPath{key, strings.TrimPrefix(p.text+"."+key, ".")}
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func hasCustomDecoding(target reflect.Type) bool {
	return reflect.PointerTo(target).Implements(reflect.TypeFor[json.Unmarshaler]())
}

// convertValue returns the JSON value of node for a field of type target. YAML would guess the type from the text, and
// read the label value 2026-11-01 as a timestamp, the limit 0100 as 64 and the name 1.10 as 1.1.
//
// It refuses a value that was left blank, because an absent field matches everything.
func (o *Options) convertValue(node *yaml.Node, path fieldPath, target reflect.Type) (any, error) {
	for target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	line := node.Line
	if node = resolveAlias(node); node.Kind == yaml.ScalarNode && (isNull(node) || node.Value == "" && target != freeTextType) {
		return nil, fmt.Errorf("line %d: %.100q has no value: give one, or remove the field", line, path.key)
	}
	if o.CheckValue != nil {
		if err := o.CheckValue(path.key, node, target); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
	if expectedKind, description := getExpectedKind(target); node.Kind != expectedKind && target != freeTextType && !hasCustomDecoding(target) {
		return nil, fmt.Errorf("line %d: %.100q must be %s", line, path.key, description)
	}
	switch node.Kind {
	case yaml.MappingNode:
		fields := map[string]any{}
		return fields, o.addFields(fields, node, path, target)
	case yaml.SequenceNode:
		return o.convertSequence(node, path, target)
	}
	value, err := convertScalar(node, target)
	if err != nil {
		return nil, fmt.Errorf("line %d: %.100s is %.100q: %.200s", line, path.key, node.Value, err.Error())
	}
	return value, nil
}

func getExpectedKind(target reflect.Type) (kind yaml.Kind, description string) {
	switch target.Kind() {
	case reflect.Struct, reflect.Map:
		return yaml.MappingNode, "a mapping"
	case reflect.Slice:
		return yaml.SequenceNode, "a list"
	default:
		return yaml.ScalarNode, "a single value"
	}
}

func (o *Options) convertSequence(node *yaml.Node, path fieldPath, target reflect.Type) (elements []any, err error) {
	if target.Kind() == reflect.Slice {
		target = target.Elem()
	}
	elements = make([]any, len(node.Content))
	for index, element := range node.Content {
		if elements[index], err = o.convertValue(element, fieldPath{path.key, path.text + "[" + strconv.Itoa(index) + "]"}, target); err != nil {
			return nil, err
		}
	}
	return elements, nil
}

// addFields adds the entries of mapping that fields lacks: first its own, then those of its merge key in their order.
func (o *Options) addFields(fields map[string]any, mapping *yaml.Node, path fieldPath, target reflect.Type) (err error) {
	var merged []*yaml.Node
	for index := 0; index < len(mapping.Content); index += 2 {
		key, value := resolveAlias(mapping.Content[index]), mapping.Content[index+1]
		if key.ShortTag() == "!!merge" {
			if merged = []*yaml.Node{value}; resolveAlias(value).Kind == yaml.SequenceNode {
				merged = resolveAlias(value).Content
			}
			continue
		}
		if _, isOverridden := fields[key.Value]; isOverridden {
			continue
		}
		_, numberErr := strconv.Atoi(key.Value)
		switch valueType := findFieldType(target, key.Value); {
		case key.Value == "<<":
			return fmt.Errorf(`line %d: the key "<<" is not allowed, because it would be printed as a merge key`, key.Line)
		case isNull(value) && numberErr == nil && mapping.Style == yaml.FlowStyle:
			return fmt.Errorf("line %d: a comma precedes %.100q: write a fraction with a decimal point, such as 1.5", key.Line, key.Value)
		case valueType == nil:
			return fmt.Errorf("line %d: unknown field %.200q", key.Line, path.appendKey(key.Value).text)
		case isNull(value) && (path.text == "" || slices.Contains(o.NullableKeys, key.Value)):
			fields[key.Value] = nil // A section whose entries are all commented out.
		default:
			if fields[key.Value], err = o.convertValue(value, path.appendKey(key.Value), valueType); err != nil {
				return err
			}
		}
	}
	for _, source := range merged {
		if resolveAlias(source).Kind != yaml.MappingNode {
			return fmt.Errorf(`line %d: the merge key "<<" needs a mapping, or a list of mappings`, source.Line)
		}
		if err := o.addFields(fields, resolveAlias(source), path, target); err != nil {
			return err
		}
	}
	return nil
}

// findFieldType returns the type of the value under key in a JSON object that decodes to parent, or nil if parent has no such field.
func findFieldType(parent reflect.Type, key string) reflect.Type {
	switch {
	case parent.Kind() == reflect.Map && parent.Elem().Kind() != reflect.String:
		return parent.Elem()
	case parent.Kind() == reflect.Struct:
		for _, field := range reflect.VisibleFields(parent) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" && name == key {
				return field.Type
			}
		}
		if !hasCustomDecoding(parent) {
			return nil
		}
	}
	return freeTextType
}

func convertScalar(node *yaml.Node, target reflect.Type) (any, error) {
	switch {
	case target == reflect.TypeFor[time.Time]():
		parsed, err := timetext.ParseAbsolute(node.Value, time.UTC)
		if err != nil {
			return nil, errors.New("expected a time such as 2027-03-01T00:00:00Z")
		}
		return parsed.Format(time.RFC3339Nano), nil
	case hasCustomDecoding(target): // Quantities and durations parse their own text.
		encoded, _ := json.Marshal(node.Value) // Every string has an encoding.
		return node.Value, json.Unmarshal(encoded, reflect.New(target).Interface())
	case target.Kind() == reflect.Float64:
		number, err := strconv.ParseFloat(node.Value, 64)
		if err != nil || math.IsInf(number, 0) || math.IsNaN(number) {
			return nil, errors.New("expected a number with a decimal point, such as 1.5")
		}
		return number, nil
	case target.Kind() == reflect.Bool:
		var flag bool
		if node.Decode(&flag) != nil {
			return nil, errors.New("expected true or false")
		}
		return flag, nil
	}
	return node.Value, nil
}
