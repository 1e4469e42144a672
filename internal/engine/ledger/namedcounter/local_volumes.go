package namedcounter

import (
	"cmp"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// A local volume on action.AnyNode overlaps those on single nodes whose path it contains, equals or lies within. The one with the
// shorter path is the outer one, and of equal paths the one on any node. Neither erases the other, because a deleter runs on one node.

// compareLocalVolumes orders volumeTree.local.
func (s *Set) compareLocalVolumes(a, b handle) bool {
	firstNode, firstPath, _ := action.ParseLocalVolume(s.getVolumeName(a))
	secondNode, secondPath, _ := action.ParseLocalVolume(s.getVolumeName(b))
	return cmp.Or(cmp.Compare(firstPath, secondPath), cmp.Compare(firstNode, secondNode)) < 0
}

// isOnSingleNode reports whether the volume name belongs in volumeTree.local.
func isOnSingleNode(name string) bool {
	node, _, isLocal := action.ParseLocalVolume(name)
	return isLocal && node != action.AnyNode
}

// visitLocalVolumes visits the volumes on single nodes with path or, if isPrefix is set, with one that begins so.
func (s *Set) visitLocalVolumes(path string, isPrefix bool, visit func(handle) bool) (isFinished bool) {
	s.volumeTree.pivot, isFinished = action.FormatLocalVolume("", path), true
	s.volumeTree.local.AscendGreaterOrEqual(0, func(target handle) bool {
		if _, other, _ := action.ParseLocalVolume(s.getName(target)); other != path && (!isPrefix || !strings.HasPrefix(other, path)) {
			return false
		}
		isFinished = visit(target)
		return isFinished
	})
	return isFinished
}

// visitInnerLocalVolumes visits the volumes that outer overlaps as the outer one, and does not contain by its name.
func (s *Set) visitInnerLocalVolumes(outer handle, visit func(handle) bool) {
	node, path, isLocal := action.ParseLocalVolume(s.getName(outer))
	switch {
	case !isLocal || !s.context.Settings.Has(feature.StorageNames):
	case node != action.AnyNode:
		s.visitContainedVolumes(action.FormatLocalVolume(action.AnyNode, path), visit)
	case strings.HasSuffix(path, "/"):
		s.visitLocalVolumes(path, true, visit)
	case s.visitLocalVolumes(path, false, visit):
		s.visitLocalVolumes(path+"/", true, visit)
	}
}

// appendOuterLocalVolumes appends each volume for which visitInnerLocalVolumes visits the volume name.
func (s *Set) appendOuterLocalVolumes(outers []handle, name string) []handle {
	node, path, isLocal := action.ParseLocalVolume(name)
	if !isLocal || !s.context.Settings.Has(feature.StorageNames) {
		return outers
	}
	if node != action.AnyNode {
		anyNodeName := action.FormatLocalVolume(action.AnyNode, path)
		for outerName := range iterateOuterNames(anyNodeName) {
			if len(outerName) > len(anyNodeName)-len(path) {
				outers = s.appendVolume(outers, outerName)
			}
		}
		return s.appendVolume(outers, anyNodeName)
	}
	for outerPath := range iterateOuterNames(path) {
		s.visitLocalVolumes(outerPath, false, func(outer handle) bool {
			outers = append(outers, outer)
			return true
		})
	}
	return outers
}
