package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/to-harbor/plimsoll/internal/base/timetext"
)

// convertToJSON reads YAML 1.2, in which off and no are strings. It refuses a file whose later documents would be
// ignored, and an empty one, which would silently remove every receiver.
func convertToJSON(data []byte) ([]byte, error) {
	var roots []*yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	for {
		var document yaml.Node
		err := decoder.Decode(&document)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		if root := document.Content[0]; !isNull(root) {
			roots = append(roots, root)
		}
	}
	if len(roots) == 0 {
		return nil, errors.New("the configuration is empty: write {} for the defaults")
	}
	if len(roots) > 1 {
		return nil, errors.New("the configuration has more than one YAML document")
	}
	expansion := expansionCheck{openAliases: map[*yaml.Node]bool{}}
	if err := expansion.checkNode(roots[0]); err != nil {
		return nil, err
	}
	if err := resolveScalars(roots[0], "", reflect.TypeFor[Config]()); err != nil {
		return nil, err
	}
	var content any
	if err := roots[0].Decode(&content); err != nil {
		return nil, err
	}
	return json.Marshal(content)
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

// resolveScalars gives each scalar below node the type of the field that it sets. YAML would guess the type from the
// text, and read the label value 2026-11-01 as a timestamp and the limit 0100 as 64. key is the nearest mapping key.
//
// It also refuses a value that was left blank, because an absent field matches everything.
func resolveScalars(node *yaml.Node, key string, target reflect.Type) error {
	for target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	if isBlank(node, key, target) {
		return fmt.Errorf("line %d: %.100q has no value: give one, or remove the field", node.Line, key)
	}
	switch node.Kind {
	case yaml.ScalarNode:
		return resolveScalar(node, key, target)
	case yaml.MappingNode:
		return resolveMapping(node, target)
	case yaml.SequenceNode:
		if target.Kind() == reflect.Slice {
			target = target.Elem()
		}
		for _, element := range node.Content {
			if err := resolveScalars(element, key, target); err != nil {
				return err
			}
		}
	}
	return nil
}

// isBlank reports whether node is an empty value that would widen the entry that holds it.
func isBlank(node *yaml.Node, key string, target reflect.Type) bool {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if node.Kind == yaml.ScalarNode {
		return isNull(node) || node.Value == "" && target != freeTextType
	}
	isMaintenanceRules := key == "rules" && target.Kind() == reflect.Slice
	return len(node.Content) == 0 && (key == "subject" || isMaintenanceRules)
}

// freeText is the target of values that may be empty: labels, the contents of selectors, and unknown fields.
type freeText string

var freeTextType = reflect.TypeFor[freeText]()

func resolveMapping(node *yaml.Node, target reflect.Type) error {
	for index := 0; index < len(node.Content); index += 2 {
		key, value := node.Content[index], node.Content[index+1]
		valueType := target
		if key.ShortTag() != "!!merge" {
			if key.Value == "<<" {
				return fmt.Errorf(`line %d: the key "<<" is not allowed, because it would be printed as a merge key`, key.Line)
			}
			key.Tag = "!!str"
			valueType = findFieldType(target, key.Value)
		}
		if isNull(value) {
			if target == reflect.TypeFor[Config]() {
				continue // a section whose entries are all commented out
			}
			if _, err := strconv.Atoi(key.Value); err == nil && node.Style == yaml.FlowStyle {
				return fmt.Errorf("line %d: a comma precedes %.100q: write a fraction with a decimal point, such as 1.5", key.Line, key.Value)
			}
		}
		if err := resolveScalars(value, key.Value, valueType); err != nil {
			return err
		}
	}
	return nil
}

// findFieldType returns the type of the value under key in a JSON object that decodes to parent.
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
	}
	return freeTextType
}

func resolveScalar(node *yaml.Node, key string, target reflect.Type) error {
	switch {
	case target == reflect.TypeFor[time.Time]():
		parsed, err := timetext.ParseAbsolute(node.Value, time.UTC)
		if err != nil {
			return fmt.Errorf("line %d: %s is %.100q: expected a time such as 2027-03-01T00:00:00Z", node.Line, key, node.Value)
		}
		node.Tag, node.Value = "!!str", parsed.Format(time.RFC3339Nano)
	case target.Kind() == reflect.Float64:
		number, err := strconv.ParseFloat(node.Value, 64)
		if err != nil {
			return fmt.Errorf("line %d: %s is %.100q: expected a number with a decimal point, such as 1.5", node.Line, key, node.Value)
		}
		node.Tag = "!!float"
		node.Value = strconv.FormatFloat(number, 'e', -1, 64)
	case target.Kind() != reflect.Bool:
		node.Tag = "!!str" // Quantities and durations parse their own text.
	}
	return nil
}
