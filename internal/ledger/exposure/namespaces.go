package exposure

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/action"
)

// maxScannedMembers is the number of namespaces up to which a tenant's are matched without the member lists.
const maxScannedMembers = 8

// tenant is the owner of at least one namespace.
type tenant struct {
	name    string
	hash    uint64
	id      uint32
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
	id       uint32
}

func (x *Index) ensureTenant(name string) *tenant {
	owner := x.tenants[name]
	if owner == nil {
		owner = &tenant{name: name, hash: xxh3.HashString(name)}
		x.tenants[name], owner.id = owner, x.tenantsByID.Add(owner)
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
	added := &member{tenant: owner, features: features, labels: definition.Labels}
	added.id = x.membersByID.Add(added)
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
	x.membersByID.Remove(removed.id)
	if removed.tenant.members.remove(removed); len(removed.tenant.members.elements) == 0 {
		delete(x.tenants, removed.tenant.name)
		x.tenantsByID.Remove(removed.tenant.id)
	}
}

func (x *Index) addPostings(namespace *member, ids []featureID) {
	for _, id := range ids {
		x.insertPosting(&x.features.Get(id).members, namespace.getPosting())
	}
}

func (x *Index) removePostings(namespace *member, ids []featureID) {
	for _, id := range ids {
		x.removePosting(&x.features.Get(id).members, namespace.getPosting())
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
	for _, id := range x.selectTerm(shared) {
		for next := range x.iterateMembers(id, &posting{tenantHash: owner.hash, tenant: owner.id}) {
			if next.tenant != owner {
				break
			}
			if shared.matches(next.features) {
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
		if shared.matches(next.features) {
			return next.tenant
		}
	}
	return nil
}
