package owner

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// maxExampleNodes is the number of nodes that the coverage gap names.
const maxExampleNodes = 5

// unknownNodes has the nodes of one shard that have pods and no definition. It is derived.
type unknownNodes struct {
	indexes map[uint32]struct{}
	// examples has the first of their names, or is nil if that has to be computed.
	examples []string
}

// updateUnknownNode must follow a change of whether an unknown node has pods, and its definition.
func (w *Worker) updateUnknownNode(index uint32) {
	target, unknown := &w.nodes[index], &w.shards[batch.GetShard(index, len(w.shards))].unknownNodes
	if unknown.examples = nil; !target.isKnown && target.pods.Len() > 0 {
		store.Put(&unknown.indexes, index, struct{}{})
	} else if delete(unknown.indexes, index); len(unknown.indexes) == 0 {
		unknown.indexes = nil // a map never shrinks
	}
}

func addExample(examples []string, name string) []string {
	if index, _ := slices.BinarySearch(examples, name); index < maxExampleNodes {
		return slices.Insert(examples[:min(len(examples), maxExampleNodes-1)], index, name)
	}
	return examples
}

// UpdateExamples ends a batch, so that ListGaps only reads. No worker may run.
func (s *State) UpdateExamples() {
	for shardIndex := range s.shards {
		if unknown := &s.shards[shardIndex].unknownNodes; unknown.examples == nil {
			for index := range unknown.indexes {
				unknown.examples = addExample(unknown.examples, s.directory.GetNodeName(index))
			}
			for position, name := range unknown.examples {
				unknown.examples[position] = strings.Clone(name)
			}
		}
	}
}

// ListGaps returns the gap of the pods on unknown nodes, if there are any.
func (s *State) ListGaps() []action.CoverageGap {
	if !s.context.Settings.Has(feature.UnknownNodeGap) {
		return nil
	}
	var examples []string
	nodeCount := 0
	for shardIndex := range s.shards {
		unknown := &s.shards[shardIndex].unknownNodes
		for _, name := range unknown.examples {
			examples = addExample(examples, name)
		}
		nodeCount += len(unknown.indexes)
	}
	if nodeCount == 0 {
		return nil
	}
	if nodeCount > len(examples) {
		examples = append(examples, "and others")
	}
	return []action.CoverageGap{{Reason: "the pods of a node are not checked against it until it is published: " + strings.Join(examples, ", ")}}
}
