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
	// maxScannedMembers is the number of namespaces up to which a tenant's are matched without the posting lists.
	maxScannedMembers = 8
)

// tenant is the owner of at least one namespace.
type tenant struct {
	name    string
	hash    uint64
	members []*member
}

// compareTenants is the tenant order. It starts with the hash so that a posting list compares without pointer loads.
func compareTenants(a, b *tenant) int {
	return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.name, b.name))
}

// member is a namespace in a NamespaceSet.
type member struct {
	tenant *tenant
	labels action.Labels
	// serial is unique and positive, and position is the index in tenant.members.
	serial   uint64
	position int
}

// posting is an element of a posting list, which is sorted by tenant.
type posting struct {
	tenantHash, serial uint64
	member             *member
}

func (m *member) getPosting() posting { return posting{m.tenant.hash, m.serial, m} }

func isPostingLess(a, b posting) bool {
	switch {
	case a.tenantHash != b.tenantHash:
		return a.tenantHash < b.tenantHash
	case a.member.tenant != b.member.tenant:
		return compareTenants(a.member.tenant, b.member.tenant) < 0
	default:
		return a.serial < b.serial
	}
}

// NamespaceSet is an inverted index from features to the namespaces that have them.
type NamespaceSet struct {
	members    map[string]*member
	tenants    map[string]*tenant
	postings   map[feature]*btree.BTreeG[posting]
	freeList   *btree.FreeListG[posting]
	lastSerial uint64
}

// NewNamespaceSet indexes namespaces that have an owner.
func NewNamespaceSet(definitions []*action.PutNamespace) *NamespaceSet {
	set := &NamespaceSet{
		members:  map[string]*member{},
		tenants:  map[string]*tenant{},
		postings: map[feature]*btree.BTreeG[posting]{},
		freeList: btree.NewFreeListG[posting](btree.DefaultFreeListSize),
	}
	for _, definition := range definitions {
		set.put(definition)
	}
	return set
}

func (n *NamespaceSet) put(definition *action.PutNamespace) {
	if existing := n.members[definition.Name]; existing != nil && existing.tenant.name == definition.Tenant {
		n.removePostings(existing, subtractFeatures(existing.labels, definition.Labels))
		n.addPostings(existing, subtractFeatures(definition.Labels, existing.labels))
		existing.labels = definition.Labels
		return
	}
	n.remove(definition.Name)
	owner := n.tenants[definition.Tenant]
	if owner == nil {
		owner = &tenant{name: definition.Tenant, hash: xxh3.HashString(definition.Tenant)}
		n.tenants[owner.name] = owner
	}
	n.lastSerial++
	added := &member{tenant: owner, labels: definition.Labels, serial: n.lastSerial, position: len(owner.members)}
	owner.members = append(owner.members, added)
	n.members[definition.Name] = added
	n.addPostings(added, iterateFeatures(added.labels))
}

func (n *NamespaceSet) remove(name string) {
	removed := n.members[name]
	if removed == nil {
		return
	}
	delete(n.members, name)
	n.removePostings(removed, iterateFeatures(removed.labels))
	owner := removed.tenant
	lastPosition := len(owner.members) - 1
	last := owner.members[lastPosition]
	owner.members[removed.position], last.position = last, removed.position
	owner.members[lastPosition] = nil
	if owner.members = owner.members[:lastPosition]; lastPosition == 0 {
		delete(n.tenants, owner.name)
	}
}

func (n *NamespaceSet) addPostings(namespace *member, features iter.Seq[feature]) {
	for added := range features {
		list := n.postings[added]
		if list == nil {
			list = btree.NewWithFreeListG(btreeDegree, isPostingLess, n.freeList)
			n.postings[added] = list
		}
		list.ReplaceOrInsert(namespace.getPosting())
	}
}

func (n *NamespaceSet) removePostings(namespace *member, features iter.Seq[feature]) {
	for removed := range features {
		list := n.postings[removed]
		if list.Delete(namespace.getPosting()); list.Len() == 0 {
			delete(n.postings, removed)
		}
	}
}

// findReference returns a current namespace of the definition's owner, preferably the one that it replaces, or nil.
func (n *NamespaceSet) findReference(definition *action.PutNamespace) *member {
	if existing := n.members[definition.Name]; existing != nil && existing.tenant.name == definition.Tenant {
		return existing
	}
	if owner := n.tenants[definition.Tenant]; owner != nil {
		return owner.members[0]
	}
	return nil
}

// countMembers returns the total length of the posting lists of features.
func (n *NamespaceSet) countMembers(features []feature) int {
	count := 0
	for _, counted := range features {
		if list := n.postings[counted]; list != nil {
			count += list.Len()
		}
	}
	return count
}

// selectTerm returns the term with the shortest posting lists that contain every match of the selector.
func (n *NamespaceSet) selectTerm(shared *selector) term {
	best, bestCount := universalTerm, len(n.members)
	for _, required := range shared.required {
		if count := n.countMembers(required); count < bestCount {
			best, bestCount = required, count
		}
	}
	for _, excluded := range shared.excluded {
		if bestCount > maxScannedMembers && n.countMembers(excluded) == len(n.members) {
			return nil
		}
	}
	return best
}

// isAdmitted reports whether policy admits the named tenant.
func (n *NamespaceSet) isAdmitted(policy *Policy, tenantName string) bool {
	if tenantName == policy.tenant {
		return false
	}
	owner := n.tenants[tenantName]
	return slices.ContainsFunc(policy.selectors, func(s *selector) bool { return n.matchesTenant(s, owner) })
}

// matchesTenant reports whether the selector matches a namespace of owner, which may be nil.
func (n *NamespaceSet) matchesTenant(shared *selector, owner *tenant) bool {
	if owner == nil {
		return false
	}
	if len(owner.members) <= maxScannedMembers {
		return slices.ContainsFunc(owner.members, func(m *member) bool { return shared.Matches(m.labels) })
	}
	isMatched := false
	for _, candidate := range n.selectTerm(shared) {
		if list := n.postings[candidate]; list != nil && !isMatched {
			list.AscendGreaterOrEqual(posting{owner.hash, 0, owner.members[0]}, func(next posting) bool {
				isMatched = next.member.tenant == owner && shared.Matches(next.member.labels)
				return next.member.tenant == owner && !isMatched
			})
		}
	}
	return isMatched
}

// iterateTenants iterates in tenant order over the owners of the namespaces that have a feature and match a selector.
func (n *NamespaceSet) iterateTenants(required feature, shared *selector) iter.Seq[*tenant] {
	return func(yield func(*tenant) bool) {
		list := n.postings[required]
		if list == nil {
			return
		}
		var match *member
		findMatch := func(next posting) bool {
			if shared.Matches(next.member.labels) {
				match = next.member
			}
			return match == nil
		}
		for list.Ascend(findMatch); match != nil && yield(match.tenant); {
			endOfTenant := posting{match.tenant.hash, math.MaxUint64, match}
			match = nil
			list.AscendGreaterOrEqual(endOfTenant, findMatch)
		}
	}
}
