package namedcounter

import (
	"iter"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// The name of a volume is a path. Whoever holds a volume also reaches the volumes below it, so the users of an outer volume
// conflict with those of each inner one. Two inner volumes do not conflict with each other. The condition is the outer one's.

// volumeTree lists each volume under every name that would contain it.
type volumeTree struct{ records.Multimap }

// CountBytes leaves the tree out, because it is built at every feature version and release 0.2.0 must get the same size.
func (*volumeTree) CountBytes() int64 { return 0 }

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

func (t *volumeTree) addVolume(name string, target handle) {
	for outer := range iterateOuterNames(name) {
		t.Add(outer, target)
	}
}

func (t *volumeTree) removeVolume(name string, target handle) {
	for outer := range iterateOuterNames(name) {
		t.Remove(outer, target)
	}
}

// iterateInnerVolumes yields the volumes below outer, in no specified order.
func (s *Set) iterateInnerVolumes(outer handle) iter.Seq[handle] {
	if !s.context.Settings.Has(feature.NestedVolumes) {
		return slices.Values([]handle(nil))
	}
	return s.volumeTree.All(s.getName(outer))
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

// findInnerConflict returns the first volume by name that outer is in conflict with, or 0.
func (s *Set) findInnerConflict(outer handle) (first handle) {
	if s.counters.Get(outer).users.Len() == 0 {
		return 0
	}
	for inner := range s.iterateInnerVolumes(outer) {
		if (first == 0 || s.getName(inner) < s.getName(first)) && s.areInConflict(outer, inner) {
			first = inner
		}
	}
	return first
}

// eraseInnerVolumes marks the volumes below an erased one as erased.
func (s *Set) eraseInnerVolumes(outer handle, erasure rules.Erasure) {
	compareNames := func(a, b handle) int { return strings.Compare(s.getName(a), s.getName(b)) }
	for _, inner := range slices.SortedFunc(s.iterateInnerVolumes(outer), compareNames) {
		s.touchCounter(inner)
		s.eraseVolume(inner, erasure)
	}
}

// touchOuterVolumes has the action evaluate the volumes above those that it touched. A new holder of an inner volume counts
// as one of each outer volume that it conflicts with.
func (s *Set) touchOuterVolumes() {
	if !s.context.Settings.Has(feature.NestedVolumes) {
		return
	}
	// The range leaves out the outer volumes that are appended. Whatever contains them contains the inner one too.
	for _, change := range s.counterChanges {
		if s.counters.Get(change.counter).getFamily() != action.FamilyVolume {
			continue
		}
		for name := range iterateOuterNames(s.getName(change.counter)) {
			outer := s.findCounter(action.FamilyVolume, name)
			if outer == 0 || s.counters.Get(outer).users.Len() == 0 {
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
