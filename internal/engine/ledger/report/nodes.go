package report

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// appendNodes appends the nodes of the subject of evidence, and sets evidence.Nodes if it has several.
func appendNodes(nodes []string, rule *rules.Rule, view rules.View, evidence *api.Evidence) []string {
	if node := evidence.Subject.GetNode(); node != "" {
		return append(nodes, node)
	}
	located, hasNodes := view.(rules.LocatedView)
	if !hasNodes {
		return nodes
	}
	start := len(nodes)
	if nodes = located.AppendNodes(nodes, rule); len(nodes)-start > 1 {
		if own := api.NewCompleteNodeList(nodes[start:]); len(own) > 1 {
			evidence.Nodes = detachNodes(own)
		}
	}
	return nodes
}

// listOmittedNodes returns the nodes of the subjects that have no evidence. A full list keeps those of the others too,
// so that it is still full if it is truncated.
func (s *summary) listOmittedNodes() api.NodeList {
	nodes := api.NewCompleteNodeList(s.nodes)
	if !nodes.IsFull() {
		nodes = api.NewNodeList(slices.DeleteFunc(nodes, func(node string) bool {
			return slices.ContainsFunc(s.evidence, func(evidence api.Evidence) bool { return evidence.Node == node || evidence.Subject.GetNode() == node })
		}))
	}
	return detachNodes(nodes)
}

func detachNodes(nodes api.NodeList) api.NodeList {
	for index, node := range nodes {
		nodes[index] = strings.Clone(node)
	}
	return nodes
}
