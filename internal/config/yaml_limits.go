package config

import (
	"fmt"

	"go.yaml.in/yaml/v3"
)

const (
	// maxExpandedBytes bounds the keys and values of a document whose aliases are replaced by their anchors.
	maxExpandedBytes = 4 * MaxBytes
	// maxMappingKeys bounds the time of the decoder, which compares each pair of a mapping's keys.
	maxMappingKeys = 4096
)

// expansionCheck refuses a document that would take much memory or time to decode.
type expansionCheck struct {
	byteCount int
	// openAliases has the aliases that are being expanded.
	openAliases map[*yaml.Node]bool
}

func (c *expansionCheck) checkNode(node *yaml.Node) error {
	if c.byteCount += len(node.Value) + 1; c.byteCount > maxExpandedBytes {
		return fmt.Errorf("line %d: aliases expand the configuration beyond the limit of %d MiB", node.Line, maxExpandedBytes>>20)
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

// checkKeys reports only the first repeated key. The decoder would build an error for each pair of them.
func checkKeys(mapping *yaml.Node) error {
	lineByKey := map[string]int{}
	for index := 0; index < len(mapping.Content); index += 2 {
		key := mapping.Content[index]
		if line, isRepeated := lineByKey[key.Value]; isRepeated {
			return fmt.Errorf("line %d: mapping key %.100q already defined at line %d", key.Line, key.Value, line)
		}
		if lineByKey[key.Value] = key.Line; len(lineByKey) > maxMappingKeys {
			return fmt.Errorf("line %d: a mapping has more than the limit of %d keys", key.Line, maxMappingKeys)
		}
	}
	return nil
}
