package exposure

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

// maxScannedMembers is the number of namespaces up to which a tenant's are matched without the member lists.
const maxScannedMembers = 8

// tenant is the owner of at least one namespace, or was so before the current round.
type tenant struct {
	name    offheap.Text
	hash    uint64
	id      uint32
	members set[Member]
	// witnessOf holds the policies whose witness the tenant is.
	witnessOf set[Policy]
	// featuresBefore holds the features that its namespaces had before the current round changed them.
	featuresBefore offheap.List[[]featureID]
}

// compareTenants is the tenant order. It starts with the hash so that a member list compares without pointer loads.
func compareTenants(a, b *tenant) int {
	return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.name.String(), b.name.String()))
}

// Member is an indexed namespace.
type Member struct {
	tenant *tenant
	// features is sorted.
	features offheap.List[featureID]
	id       uint32
	// changedIn is the round that added or relabelled the namespace.
	changedIn uint64
}

// findTenant returns the tenant called name, or nil.
func (x *Index) findTenant(name offheap.Text) *tenant {
	for candidate := range x.tenants.Lookup(name.Hash()) {
		if candidate.name == name {
			return candidate
		}
	}
	return nil
}

func (x *Index) ensureTenant(name offheap.Text) *tenant {
	owner := x.findTenant(name)
	if owner == nil {
		owner = offheap.New[tenant](x.heap)
		*owner = tenant{name: name.Retain(), hash: xxh3.HashString(name.String()), id: x.tenantsByID.Add(x.heap, owner)}
		x.tenants.Insert(x.heap, name.Hash(), owner)
	}
	return owner
}

// compareFeatures sets gained and lost to the difference of features from those of reference, which may be nil.
func (x *Index) compareFeatures(features []featureID, reference *Member) {
	before := []featureID(universalTerm)
	if reference != nil {
		before = reference.features.Elements()
	}
	x.gained = appendDifference(x.gained[:0], features, before)
	x.lost = appendDifference(x.lost[:0], before, features)
}

func hasFeature(sorted []featureID, id featureID) bool {
	_, found := slices.BinarySearch(sorted, id)
	return found
}

func (x *Index) addMember(owner *tenant, features []featureID) *Member {
	added := offheap.New[Member](x.heap)
	*added = Member{tenant: owner, features: offheap.NewList(x.heap, features...), id: x.membersByID.Add(x.heap, added), changedIn: x.round}
	owner.members.add(x.heap, added)
	x.addPostings(added, features)
	return added
}

// relabelMember requires that features were compared with those of the member itself.
func (x *Index) relabelMember(existing *Member, features []featureID) {
	x.addPostings(existing, x.gained)
	x.removePostings(existing, x.lost)
	existing.features.Free(x.heap)
	existing.features = offheap.NewList(x.heap, features...)
	existing.changedIn = x.round
}

// RemoveNamespace removes a namespace unless it is nil.
func (x *Index) RemoveNamespace(removed *Member) {
	if removed == nil {
		return
	}
	x.changeCount++
	x.recordLoss(removed)
	x.removePostings(removed, removed.features.Elements())
	x.membersByID.Remove(removed.id)
	removed.tenant.members.remove(x.heap, removed)
	removed.features.Free(x.heap)
	offheap.Free(x.heap, removed)
}

// finalizeTenant ends the round for a tenant that has lost a namespace or a label.
func (x *Index) finalizeTenant(loser *tenant) {
	loser.featuresBefore.Free(x.heap)
	if loser.members.count() == 0 {
		x.tenants.Remove(loser.name.Hash(), loser)
		x.tenantsByID.Remove(loser.id)
		loser.name.Release(x.heap)
		offheap.Free(x.heap, loser)
	}
}

func (x *Index) addPostings(namespace *Member, ids []featureID) {
	for _, id := range ids {
		x.insertPosting(&x.features.Get(id).members, namespace.getPosting())
	}
}

func (x *Index) removePostings(namespace *Member, ids []featureID) {
	for _, id := range ids {
		x.removePosting(&x.features.Get(id).members, namespace.getPosting())
	}
	x.features.removeUnused(ids)
}

// selectTerm returns the term with the shortest member lists that contain every match of the selector.
func (x *Index) selectTerm(shared *selector) term {
	best, bestCount := universalTerm, x.membersByID.Len()
	for _, required := range shared.getRequired() {
		if count := x.features.countMembers(required); count < bestCount {
			best, bestCount = required, count
		}
	}
	for _, excluded := range shared.getExcluded() {
		if bestCount > maxScannedMembers && x.features.countMembers(excluded) == x.membersByID.Len() {
			return nil
		}
	}
	return best
}

// matchesTenant reports whether the selector matches a namespace of owner.
func (x *Index) matchesTenant(shared *selector, owner *tenant) bool {
	return x.matchesMember(shared, owner, 0)
}

// matchesMember is matchesTenant without the namespaces that changed in skippedRound.
func (x *Index) matchesMember(shared *selector, owner *tenant, skippedRound uint64) bool {
	isMatch := func(m *Member) bool { return m.changedIn != skippedRound && shared.matches(m.features.Elements()) }
	// Reading the member lists of a term costs at least as much as the term is long.
	if owner.members.count() <= max(maxScannedMembers, shared.features.Len()) {
		return slices.ContainsFunc(owner.members.getElements(), isMatch)
	}
	for _, id := range x.selectTerm(shared) {
		for next := range x.iterateMembers(id, &posting{tenantHash: owner.hash, tenant: owner.id}) {
			if next.tenant != owner {
				break
			}
			if isMatch(next) {
				return true
			}
		}
	}
	return false
}

// iterateTenants iterates in tenant order over the owners of the namespaces that have a feature and match a selector.
func (x *Index) iterateTenants(id featureID, shared *selector) iter.Seq[*tenant] {
	return func(yield func(*tenant) bool) {
		match := x.findMatch(id, shared, nil)
		for match != nil && yield(match) {
			match = x.findMatch(id, shared, &posting{match.hash, match.id, math.MaxUint32})
		}
	}
}

// findMatch returns the owner of the first member of a feature, from start on, that matches a selector, or nil.
func (x *Index) findMatch(id featureID, shared *selector, start *posting) *tenant {
	for next := range x.iterateMembers(id, start) {
		if shared.matches(next.features.Elements()) {
			return next.tenant
		}
	}
	return nil
}
