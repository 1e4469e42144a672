// Package strictyaml decodes YAML files whose values are names and Booleans.
package strictyaml

import (
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
	jsonyaml "sigs.k8s.io/yaml"
)

// Unmarshal decodes content by the JSON tags of target, and refuses unknown and repeated fields. Each scalar keeps its
// text unless it is null or under one of booleanKeys. YAML would read the names 007, 1.10 and no as 7, 1.1 and false.
func Unmarshal(content []byte, target any, booleanKeys ...string) error {
	var document yaml.Node
	if err := yaml.Unmarshal(content, &document); err != nil || document.IsZero() {
		return err
	}
	quoteScalars(&document, booleanKeys)
	quoted, err := yaml.Marshal(&document)
	if err != nil {
		return err
	}
	return jsonyaml.UnmarshalStrict(quoted, target)
}

func quoteScalars(node *yaml.Node, booleanKeys []string) {
	switch {
	case node.Kind != yaml.ScalarNode || node.ShortTag() == "!!merge":
	case node.ShortTag() == "!!null":
		node.Value = "null" // In a flow mapping, the encoder writes an empty value as a string.
	default:
		node.Tag, node.Style = "!!str", yaml.DoubleQuotedStyle
	}
	for index, child := range node.Content {
		isMappingValue := node.Kind == yaml.MappingNode && index%2 == 1
		if !isMappingValue || !slices.Contains(booleanKeys, strings.ToLower(node.Content[index-1].Value)) {
			quoteScalars(child, booleanKeys)
		}
	}
}
