// Package strictyaml decodes the YAML 1.2 and JSON files that people write. It refuses whatever it would otherwise drop
// or reinterpret: unknown and repeated fields, later documents, tags and blank values.
package strictyaml

import (
	"encoding/json"
	"errors"
	"reflect"

	"go.yaml.in/yaml/v3"
	strictjson "sigs.k8s.io/json"

	"github.com/to-harbor/plimsoll/internal/base/textfile"
)

// Options has the rules that differ between file formats.
type Options struct {
	// NullableKeys lists the fields that may be null. The top-level fields always may.
	NullableKeys []string
	// CheckValue, unless it is nil, can refuse the value node of the field key, whose type is target.
	CheckValue func(key string, node *yaml.Node, target reflect.Type) error
}

// Unmarshal decodes content by the JSON tags of target, which is a pointer. Content without a document leaves target unchanged.
func Unmarshal(content []byte, target any, options Options) error {
	converted, err := ConvertToJSON(content, reflect.TypeOf(target), options)
	if converted == nil {
		return err
	}
	return UnmarshalJSON(converted, target)
}

// ConvertToJSON returns content as JSON for a value of type target, or nil if content has no document.
func ConvertToJSON(content []byte, target reflect.Type, options Options) ([]byte, error) {
	content, err := textfile.Decode(content)
	if err != nil {
		return nil, err
	}
	converted, err := convertDocument(content, target, options)
	return converted, appendPasteCauses(err, content)
}

func convertDocument(content []byte, target reflect.Type, options Options) ([]byte, error) {
	root, err := parseDocument(content)
	if root == nil {
		return nil, err
	}
	expansion := expansionCheck{maxByteCount: max(minExpansionLimit, 4*len(content)), openAliases: map[*yaml.Node]bool{}}
	if err := expansion.checkNode(root); err != nil {
		return nil, err
	}
	value, err := options.convertValue(root, fieldPath{key: "the document"}, target)
	if err != nil {
		return nil, err
	}
	return json.Marshal(value)
}

// UnmarshalJSON is json.Unmarshal, except that field names are case-sensitive, and an unknown or repeated one is an error.
func UnmarshalJSON(data []byte, target any) error {
	strictErrors, err := strictjson.UnmarshalStrict(data, target)
	return errors.Join(append(strictErrors, err)...)
}
