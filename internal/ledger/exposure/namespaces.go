package exposure

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/google/btree"
	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/action"
)

const (
	btreeDegree = 16
	// maxScannedMembers is the number of namespaces up to which a tenant's are matched without the member lists.
	maxScannedMembers = 8
)

// tenant is the owner of at least one namespace.
type tenant struct {
	name    string
	hash    uint64
	members set[*member]
}

// compareTenants is the tenant order. It starts with the hash so that a member list compares without pointer loads.
func compareTenants(a, b *tenant) int {
	return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.name, b.name))
}

// member is an indexed namespace.
type member struct {
	tenant *tenant
	// features is sorted.
	features []featureID
	labels   action.Labels
	// serial is unique and positive.
	serial uint64
}

// posting is an element of a feature's member list, which is sorted by tenant.
type posting struct {
	tenantHash, serial uint64
	tenant             *tenant
	member             *member
}

func (m *member) getPosting() posting { return posting{m.tenant.hash, m.serial, m.tenant, m} }

func isPostingLess(a, b posting) bool {
	switch {
	case a.tenantHash != b.tenantHash:
		return a.tenantHash < b.tenantHash
	case a.tenant != b.tenant:
		return compareTenants(a.tenant, b.tenant) < 0
	default:
		return a.serial < b.serial
	}
}

func (x *Index) ensureTenant(name string) *tenant {
	owner := x.tenants[name]
	if owner == nil {
		owner = &tenant{name: name, hash: xxh3.HashString(name)}
		x.tenants[name] = owner
	}
	return owner
}

// deriveFeatures returns the sorted features of labels. It sets gained and lost to their difference from those of
// reference, which may be nil.
func (x *Index) deriveFeatures(labels action.Labels, reference *member) []featureID {
	reference = cmp.Or(reference, &member{features: universalTerm})
	x.gained = x.features.appendDifference(x.gained[:0], labels, reference.labels)
	x.lost = x.features.appendDifference(x.lost[:0], reference.labels, labels)
	slices.Sort(x.lost)
	features := slices.DeleteFunc(slices.Concat(reference.features, x.gained), func(id featureID) bool { return hasFeature(x.lost, id) })
	slices.Sort(features)
	return features
}

func hasFeature(sorted []featureID, id featureID) bool {
	_, found := slices.BinarySearch(sorted, id)
	return found
}

func (x *Index) addMember(definition *action.PutNamespace, owner *tenant, features []featureID) {
	added := &member{tenant: owner, features: features, labels: definition.Labels, serial: x.putCount}
	owner.members.add(added)
	x.members[definition.Name] = added
	x.addPostings(added, features)
}

// relabelMember requires that features were derived from the member itself.
func (x *Index) relabelMember(existing *member, labels action.Labels, features []featureID) {
	x.addPostings(existing, x.gained)
	x.removePostings(existing, x.lost)
	existing.labels, existing.features = labels, features
}

// RemoveNamespace removes a namespace if it is indexed.
func (x *Index) RemoveNamespace(name string) {
	removed := x.members[name]
	if removed == nil {
		return
	}
	delete(x.members, name)
	x.removePostings(removed, removed.features)
	if removed.tenant.members.remove(removed); len(removed.tenant.members.elements) == 0 {
		delete(x.tenants, removed.tenant.name)
	}
}

func (x *Index) addPostings(namespace *member, ids []featureID) {
	for _, id := range ids {
		added := x.features.Get(id)
		if added.members == nil {
			added.members = btree.NewWithFreeListG(btreeDegree, isPostingLess, x.freeList)
		}
		added.members.ReplaceOrInsert(namespace.getPosting())
	}
}

func (x *Index) removePostings(namespace *member, ids []featureID) {
	for _, id := range ids {
		x.features.Get(id).members.Delete(namespace.getPosting())
	}
	x.features.removeUnused(ids)
}

// selectTerm returns the term with the shortest member lists that contain every match of the selector.
func (x *Index) selectTerm(shared *selector) term {
	best, bestCount := universalTerm, len(x.members)
	for _, required := range shared.required {
		if count := x.features.countMembers(required); count < bestCount {
			best, bestCount = required, count
		}
	}
	for _, excluded := range shared.excluded {
		if bestCount > maxScannedMembers && x.features.countMembers(excluded) == len(x.members) {
			return nil
		}
	}
	return best
}

// matchesTenant reports whether the selector matches a namespace of owner.
func (x *Index) matchesTenant(shared *selector, owner *tenant) bool {
	if len(owner.members.elements) <= maxScannedMembers {
		return slices.ContainsFunc(owner.members.elements, func(m *member) bool { return shared.matches(m.features) })
	}
	isMatched := false
	for _, id := range x.selectTerm(shared) {
		if list := x.features.Get(id).members; list != nil && !isMatched {
			list.AscendGreaterOrEqual(posting{tenantHash: owner.hash, tenant: owner}, func(next posting) bool {
				isMatched = next.tenant == owner && shared.matches(next.member.features)
				return next.tenant == owner && !isMatched
			})
		}
	}
	return isMatched
}

// iterateTenants iterates in tenant order over the owners of the namespaces that have a feature and match a selector.
func (x *Index) iterateTenants(id featureID, shared *selector) iter.Seq[*tenant] {
	return func(yield func(*tenant) bool) {
		list := x.features.Get(id).members
		if list == nil {
			return
		}
		var match *tenant
		findMatch := func(next posting) bool {
			if shared.matches(next.member.features) {
				match = next.tenant
			}
			return match == nil
		}
		for list.Ascend(findMatch); match != nil && yield(match); {
			endOfTenant := posting{tenantHash: match.hash, serial: math.MaxUint64, tenant: match}
			match = nil
			list.AscendGreaterOrEqual(endOfTenant, findMatch)
		}
	}
}
