package api

import "slices"

// MaxListedNodes bounds a NodeList.
const MaxListedNodes = 256

// NodeList is a sorted set of node names. One with MaxListedNodes names may be incomplete, and so matches every node.
type NodeList []string

// NewNodeList returns the first MaxListedNodes of the distinct non-empty names, or nil. It reorders names, and does not alias the slice.
func NewNodeList(names []string) NodeList {
	slices.Sort(names)
	var list NodeList
	for index, name := range names {
		if name != "" && (index == 0 || name != names[index-1]) && !list.IsFull() {
			list = append(list, name)
		}
	}
	return list
}

// IsFull reports whether l may be incomplete.
func (l NodeList) IsFull() bool { return len(l) >= MaxListedNodes }

// Matches reports whether l has node, or is full.
func (l NodeList) Matches(node string) bool {
	_, isListed := slices.BinarySearch(l, node)
	return isListed || l.IsFull()
}

func (e *Evidence) involvesNode(node string) bool {
	return e.Node == node || e.Subject.GetNode() == node || e.Nodes.Matches(node)
}

func (a *Alert) involvesNode(node string) bool {
	return slices.ContainsFunc(a.Evidence, func(evidence Evidence) bool { return evidence.involvesNode(node) }) ||
		slices.ContainsFunc(a.OmittedEvidence, func(omitted OmittedEvidence) bool { return omitted.Nodes.Matches(node) })
}
