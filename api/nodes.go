package api

import "slices"

// MaxListedNodes is the length of a truncated NodeList.
const MaxListedNodes = 256

// NodeList is a sorted set of node names. That of a finding, or of an alert with HasCompleteLists, is complete.
type NodeList []string

// NewNodeList returns the first MaxListedNodes of NewCompleteNodeList(names).
func NewNodeList(names []string) NodeList {
	list := NewCompleteNodeList(names)
	if len(list) > MaxListedNodes {
		return slices.Clone(list[:MaxListedNodes])
	}
	return list
}

// NewCompleteNodeList returns the distinct non-empty names, or nil. It reorders names, and does not alias the slice.
func NewCompleteNodeList(names []string) NodeList {
	slices.Sort(names)
	var list NodeList
	for index, name := range names {
		if name != "" && (index == 0 || name != names[index-1]) {
			list = append(list, name)
		}
	}
	return list
}

// IsFull reports whether l is long enough to have been truncated.
func (l NodeList) IsFull() bool { return len(l) >= MaxListedNodes }

// Contains reports whether l has node.
func (l NodeList) Contains(node string) bool {
	_, isListed := slices.BinarySearch(l, node)
	return isListed
}

// Matches reports whether l, which may be truncated, has node or is full.
func (l NodeList) Matches(node string) bool { return l.IsFull() || l.Contains(node) }

func (l NodeList) mayContain(node string, isComplete bool) bool {
	return l.Contains(node) || !isComplete && l.IsFull()
}

func (e *Evidence) involvesNode(node string, hasCompleteLists bool) bool {
	return e.Node == node || e.Subject.GetNode() == node || e.Nodes.mayContain(node, hasCompleteLists)
}

func (a *Alert) involvesNode(node string) bool {
	return slices.ContainsFunc(a.Evidence, func(evidence Evidence) bool { return evidence.involvesNode(node, a.HasCompleteLists) }) ||
		slices.ContainsFunc(a.OmittedEvidence, func(omitted OmittedEvidence) bool { return omitted.Nodes.mayContain(node, a.HasCompleteLists) })
}

// MayOmitNodes reports whether a list of nodes of a may be truncated.
func (a *Alert) MayOmitNodes() bool {
	return !a.HasCompleteLists && (slices.ContainsFunc(a.Evidence, func(evidence Evidence) bool { return evidence.Nodes.IsFull() }) ||
		slices.ContainsFunc(a.OmittedEvidence, func(omitted OmittedEvidence) bool { return omitted.Nodes.IsFull() }))
}
