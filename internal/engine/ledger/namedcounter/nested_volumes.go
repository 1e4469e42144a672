package namedcounter

import (
	"iter"
	"strings"

	"github.com/google/btree"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// The name of a volume is a path. Whoever holds a volume also reaches the volumes below it, so the users of an outer volume
// conflict with those of each inner one. Two inner volumes do not conflict with each other. The condition is the outer one's.

// volumeTree has the volumes in the order of their names, in which those below one volume are adjacent. It takes about 8 bytes
// for each, which the overhead in the size of their counters covers.
type volumeTree struct {
	// sorted is nil until the first volume. local has those on single nodes again, in the order of their paths.
	sorted, local *btree.BTreeG[handle]
	// pivot is the name for which the zero handle stands in a search.
	pivot string
}

const volumeTreeDegree = 32

// iterateOuterNames yields the names that contain the volume name: each prefix that ends before or with a slash.
func iterateOuterNames(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := 1; end < len(name); end++ {
			if (name[end] == '/' || name[end-1] == '/') && !yield(name[:end]) {
				return
			}
		}
	}
}

func (s *Set) addVolume(target handle) {
	if s.volumeTree.sorted == nil {
		s.volumeTree.sorted = btree.NewG(volumeTreeDegree, func(a, b handle) bool { return s.getVolumeName(a) < s.getVolumeName(b) })
		s.volumeTree.local = btree.NewG(volumeTreeDegree, s.compareLocalVolumes)
	}
	s.volumeTree.sorted.ReplaceOrInsert(target)
	if isOnSingleNode(s.getName(target)) {
		s.volumeTree.local.ReplaceOrInsert(target)
	}
}

func (s *Set) removeVolume(target handle) {
	s.volumeTree.sorted.Delete(target)
	if isOnSingleNode(s.getName(target)) {
		s.volumeTree.local.Delete(target)
	}
}

func (s *Set) getVolumeName(target handle) string {
	if target == 0 {
		return s.volumeTree.pivot
	}
	return s.getName(target)
}

// visitContainedVolumes visits the volumes below the name outer, in the order of their names.
func (s *Set) visitContainedVolumes(outer string, visit func(handle) bool) (isFinished bool) {
	if !s.context.Settings.Has(feature.NestedVolumes) || s.volumeTree.sorted == nil {
		return false
	}
	prefix := strings.TrimSuffix(outer, "/") + "/"
	s.volumeTree.pivot, isFinished = prefix, true
	s.volumeTree.sorted.AscendGreaterOrEqual(0, func(inner handle) bool {
		name := s.getName(inner)
		if !strings.HasPrefix(name, prefix) {
			return false
		}
		isFinished = name == outer || visit(inner)
		return isFinished
	})
	return isFinished
}

// iterateInnerVolumes yields the volumes that outer overlaps as the outer one. The loop body must not call it, nor add or
// remove a volume.
func (s *Set) iterateInnerVolumes(outer handle) iter.Seq[handle] {
	return func(yield func(handle) bool) {
		if s.visitContainedVolumes(s.getName(outer), yield) {
			s.visitInnerLocalVolumes(outer, yield)
		}
	}
}

// appendVolume appends the volume name if it exists.
func (s *Set) appendVolume(volumes []handle, name string) []handle {
	if found := s.findCounter(action.FamilyVolume, name); found != 0 {
		return append(volumes, found)
	}
	return volumes
}

// listOuterVolumes returns each volume for which iterateInnerVolumes yields inner.
func (s *Set) listOuterVolumes(inner handle) (outers []handle) {
	for name := range iterateOuterNames(s.getName(inner)) {
		outers = s.appendVolume(outers, name)
	}
	return s.appendOuterLocalVolumes(outers, s.getName(inner))
}

// areInConflict reports whether a tenant holds one of two nested volumes, and their users differ and did not all only read.
func (s *Set) areInConflict(outer, inner handle) bool {
	first, second := s.counters.Get(outer), s.counters.Get(inner)
	if first.ownedCount+second.ownedCount == 0 || first.exclusiveCount+second.exclusiveCount == 0 {
		return false
	}
	for outerRecord := range s.userLinks.All(first.users) {
		outerUser := s.getVolumeUser(outerRecord)
		for innerRecord := range s.userLinks.All(second.users) {
			if innerUser := s.getVolumeUser(innerRecord); innerUser.tenant != outerUser.tenant && (innerUser.isWriter || outerUser.isWriter) {
				return true
			}
		}
	}
	return false
}

// findInnerConflict returns the first inner volume that outer is in conflict with, or 0.
func (s *Set) findInnerConflict(outer handle) handle {
	if s.counters.Get(outer).users.Len() == 0 {
		return 0
	}
	for inner := range s.iterateInnerVolumes(outer) {
		if s.areInConflict(outer, inner) {
			return inner
		}
	}
	return 0
}

// eraseInnerVolumes marks the volumes below an erased one as erased.
func (s *Set) eraseInnerVolumes(outer handle, erasure rules.Erasure) {
	s.visitContainedVolumes(s.getName(outer), func(inner handle) bool {
		s.touchCounter(inner)
		s.eraseVolume(inner, erasure)
		return true
	})
}

// touchOuterVolumes has the action evaluate the volumes above those that it touched. A new holder of an inner volume counts
// as one of each outer volume that it conflicts with.
func (s *Set) touchOuterVolumes() {
	if !s.context.Settings.Has(feature.NestedVolumes) {
		return
	}
	// The range leaves out the outer volumes that are appended. Those have not changed.
	for _, change := range s.counterChanges {
		if s.counters.Get(change.counter).getFamily() != action.FamilyVolume {
			continue
		}
		for _, outer := range s.listOuterVolumes(change.counter) {
			if s.counters.Get(outer).users.Len() == 0 {
				continue
			}
			if touched := s.touchCounter(outer); touched.innerAddedBy == 0 && change.addedBy != 0 && s.areInConflict(outer, change.counter) {
				touched.innerAddedBy, touched.innerVolume = change.addedBy, change.counter
			}
		}
	}
}

// findNamedConflict returns the inner volume that the evidence of a view describes, or 0.
func (v *counterView) findNamedConflict() handle {
	if v.innerVolume != 0 || v.GetFamily() != action.FamilyVolume {
		return v.innerVolume
	}
	return v.set.findInnerConflict(v.target)
}

func (v *counterView) FindInnerConflict() (name string) {
	if inner := v.findNamedConflict(); inner != 0 {
		return strings.Clone(v.set.getName(inner))
	}
	return ""
}

// AppendTenants includes the users of the inner volume that the evidence describes.
func (v *counterView) AppendTenants(tenants []string) []string {
	if inner := v.findNamedConflict(); inner != 0 {
		tenants = (&subjectView{set: v.set, target: inner}).AppendTenants(tenants)
	}
	return v.subjectView.AppendTenants(tenants)
}
