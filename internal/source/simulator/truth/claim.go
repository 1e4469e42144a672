package truth

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

type claim struct {
	namespace *namespace
	tenant    string
	// entries is ordered from oldest to newest.
	entries []*entry
}

type entry struct {
	*action.Entry
	// pool is nil for an admin entry.
	pool *pool
	// device is nil unless the entry has a hold.
	device  *device
	isShare bool
	// uuid is frozen with the hold.
	uuid string
}

// restateClaim records the claim, removes the entries that body drops, and returns those that it adds.
func (m *Model) restateClaim(writer string, body *action.Allocate) (*claim, []*entry) {
	target := m.claims[body.Claim]
	if target == nil {
		parent := m.getNamespace(body.Namespace)
		parent.referenceCount++
		target = &claim{namespace: parent, tenant: parent.tenant}
		m.claims[body.Claim] = target
		if m.listingCounts[body.Claim] > 0 {
			for _, live := range m.pods {
				m.reportIf(isAnotherTenant(live.tenant, target.tenant) && slices.Contains(live.claims, body.Claim), api.RuleForeignClaim)
			}
		}
	}
	m.checkWriter(writer, target.namespace.tenant)
	added := make([]*entry, len(body.Devices))
	for index := range body.Devices {
		added[index] = &entry{Entry: &body.Devices[index]}
	}
	target.entries = slices.DeleteFunc(target.entries, func(existing *entry) bool {
		if index := slices.IndexFunc(added, existing.isEqual); index >= 0 {
			added = slices.Delete(added, index, index+1)
			return false
		}
		m.reportIf(m.listingCounts[body.Claim] > 0, api.RuleReleaseInUse)
		m.removeEntry(existing)
		return true
	})
	return target, added
}

func (e *entry) isEqual(other *entry) bool {
	return e.Pool == other.Pool && e.Device == other.Device && e.Admin == other.Admin && slices.Equal(e.Amounts, other.Amounts)
}

func (m *Model) addEntries(target *claim, entries []*entry) {
	target.entries = append(target.entries, entries...)
	for _, added := range entries {
		if added.Admin {
			m.reportIf(target.tenant != "", api.RuleTenantAdminAccess)
			continue
		}
		added.pool = m.getPool(added.Pool)
		added.pool.referenceCount++
		m.reportIf(isAnotherTenant(added.pool.tenant, target.tenant), api.RuleDedicatedResource)
		if !m.tryHold(added) {
			added.pool.pendingEntries = append(added.pool.pendingEntries, added)
			m.reportIf(true, api.RuleUnknownDevice)
		}
	}
}

func (m *Model) removeEntry(removed *entry) {
	if removed.Admin {
		return
	}
	m.dropReference(&removed.pool.lifecycle)
	if removed.device != nil {
		m.removeHold(removed)
		return
	}
	removed.pool.pendingEntries = slices.DeleteFunc(removed.pool.pendingEntries, func(e *entry) bool { return e == removed })
}

func (m *Model) releaseClaim(writer, name string) {
	released := m.claims[name]
	if released == nil {
		return
	}
	m.checkWriter(writer, released.namespace.tenant)
	m.reportIf(m.listingCounts[name] > 0, api.RuleReleaseInUse)
	for _, removed := range released.entries {
		m.removeEntry(removed)
	}
	m.dropReference(&released.namespace.lifecycle)
	delete(m.claims, name)
}
