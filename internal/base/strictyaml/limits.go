package strictyaml

import (
	"fmt"

	"go.yaml.in/yaml/v3"
)

const (
	// minExpansionLimit is the lowest bound on the keys and values of a document whose aliases are replaced by their anchors.
	minExpansionLimit = 4 << 20
	// maxMappingKeys bounds the time of a YAML decoder, which compares each pair of a mapping's keys.
	maxMappingKeys = 4096
)

// expansionCheck refuses a document that would take much memory or time to decode.
type expansionCheck struct {
	byteCount, maxByteCount int
	// openAliases has the aliases that are being expanded.
	openAliases map[*yaml.Node]bool
}

func (c *expansionCheck) checkNode(node *yaml.Node) error {
	if c.byteCount += len(node.Value) + 1; c.byteCount > c.maxByteCount {
		return fmt.Errorf("line %d: aliases expand the document beyond the limit of %d MiB", node.Line, c.maxByteCount>>20)
	}
	switch node.Kind {
	case yaml.AliasNode:
		if c.openAliases[node] {
			return fmt.Errorf("line %d: anchor %.100q contains itself", node.Line, node.Value)
		}
		c.openAliases[node] = true
		defer delete(c.openAliases, node)
		return c.checkNode(node.Alias)
	case yaml.MappingNode:
		if err := checkKeys(node); err != nil {
			return err
		}
	}
	for _, child := range node.Content {
		if err := c.checkNode(child); err != nil {
			return err
		}
	}
	return nil
}

// checkKeys reports the first key that is repeated or not a scalar.
func checkKeys(mapping *yaml.Node) error {
	lineByKey := map[string]int{}
	for index := 0; index < len(mapping.Content); index += 2 {
		key := resolveAlias(mapping.Content[index])
		if key.Kind != yaml.ScalarNode {
			return fmt.Errorf("line %d: a mapping key must be a scalar", key.Line)
		}
		if line, isRepeated := lineByKey[key.Value]; isRepeated {
			return fmt.Errorf("line %d: mapping key %.100q already defined at line %d", key.Line, key.Value, line)
		}
		if lineByKey[key.Value] = key.Line; len(lineByKey) > maxMappingKeys {
			return fmt.Errorf("line %d: a mapping has more than the limit of %d keys", key.Line, maxMappingKeys)
		}
	}
	return nil
}
