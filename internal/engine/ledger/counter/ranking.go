package counter

import (
	"cmp"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// RankingSize bounds the holders that a counter caches. A scope with fewer charges is scanned each time.
const RankingSize = 32

// unusedLifetimeDivisor shortens the life of rankings that no later alert has read. Most scopes alert once, and theirs
// would fill the Go heap for a quarter of an hour (journal/long-runs.md).
const unusedLifetimeDivisor = 16

// minUnusedLifetime exceeds the number of charges that one pod usually adds.
const minUnusedLifetime = 16

// Holder is one charge on a counter.
type Holder struct {
	Charge int64
	// Stamp and Ordinal are the position that added the charge. No two holders of a counter share them.
	Stamp   batch.Stamp
	Ordinal uint32
	// Slot identifies the holder to the Source.
	Slot uint32
}

// NewHolder returns the holder at slot, without a Charge.
func NewHolder(origin batch.Origin, slot uint32) Holder {
	return Holder{Stamp: origin.GetStamp(), Ordinal: origin.Ordinal, Slot: slot}
}

// CompareHolders orders the largest charge first, and the newest first among equal charges.
func CompareHolders(a, b Holder) int {
	if a.Charge != b.Charge {
		return cmp.Compare(b.Charge, a.Charge)
	}
	return cmp.Or(cmp.Compare(b.Stamp, a.Stamp), cmp.Compare(b.Ordinal, a.Ordinal))
}

// rankings caches what evidence needs to know of the holders of one scope. It avoids a scan for each repeated alert,
// and is dropped once maintaining it has cost as much as a scan. No result depends on whether it exists.
type rankings struct {
	// byCounter is indexed as the table is. An element may be nil or missing.
	byCounter []*ranking
	// scanCost is the number of charges in the scope at its last scan, and updateCount that of those added since the
	// last read.
	scanCost, updateCount int
	// isReused says that the rankings of the scope were read after an update.
	isReused bool
	// lastListed is the last one whose names listNames has built, or nil.
	lastListed *ranking
}

type ranking struct {
	// holders is an exact prefix of the counter's sorted holders.
	holders []Holder
	// tenants has the tenants of all holders, sorted by name, unless the counter is a quota.
	tenants []tenantCount
	// names caches buildNames, or is nil. Alerts share it, so it is immutable.
	names []string
	// inferredUse has the charges of the holders whose inference is not rules.NoRename. It is nil if there has been none.
	inferredUse *useByInference
}

type tenantCount struct {
	tenant uint32
	count  int32
}

func (r *rankings) hasExpired() bool {
	return r.updateCount > r.scanCost || !r.isReused && r.updateCount > max(r.scanCost/unusedLifetimeDivisor, minUnusedLifetime)
}

// recordRead restarts the lifetime of r, which may be nil, and returns isReused.
func (r *rankings) recordRead() (isReused bool) {
	if r == nil {
		return false
	}
	r.isReused, r.updateCount = r.isReused || r.updateCount > 0, 0
	return r.isReused
}

func (r *rankings) get(index uint32) *ranking {
	if r == nil || int(index) >= len(r.byCounter) {
		return nil
	}
	return r.byCounter[index]
}

// startRanking ranks a counter that has no holders.
func (r *rankings) startRanking(index uint32) {
	if r != nil {
		store.Resize(&r.byCounter, max(len(r.byCounter), int(index)+1))
		r.byCounter[index] = new(ranking)
	}
}

// maxScannedTenants is the length up to which comparing all indexes costs less than comparing a few names.
const maxScannedTenants = 128

// findTenant returns the index in r.tenants at which tenant is, or belongs.
func (r *ranking) findTenant(source Source, tenant uint32) (index int, found bool) {
	if len(r.tenants) <= maxScannedTenants {
		if index := slices.IndexFunc(r.tenants, func(counted tenantCount) bool { return counted.tenant == tenant }); index >= 0 {
			return index, true
		}
	}
	return slices.BinarySearchFunc(r.tenants, source.GetTenantName(tenant), func(counted tenantCount, name string) int {
		return strings.Compare(source.GetTenantName(counted.tenant), name)
	})
}

func (r *ranking) countTenant(source Source, tenant uint32, delta int32) {
	index, found := r.findTenant(source, tenant)
	switch {
	case !found:
		r.tenants = slices.Insert(r.tenants, index, tenantCount{tenant, delta})
	case r.tenants[index].count+delta == 0:
		r.tenants = slices.Delete(r.tenants, index, index+1)
	default:
		r.tenants[index].count += delta
		return
	}
	r.names = nil
}

// listNames returns the cached result of ranked.buildNames. r is nil if the scope of ranked keeps no rankings.
func (r *rankings) listNames(ranked *ranking, source Source) []string {
	hasSameTenant := func(a, b tenantCount) bool { return a.tenant == b.tenant }
	switch {
	case r == nil:
		return ranked.buildNames(source)
	case ranked.names != nil:
	case r.lastListed != nil && r.lastListed.names != nil && slices.EqualFunc(r.lastListed.tenants, ranked.tenants, hasSameTenant):
		ranked.names = r.lastListed.names // The counters of a node mostly have the same tenants, and alert together.
	default:
		ranked.names, r.lastListed = ranked.buildNames(source), ranked
	}
	return ranked.names
}

// buildNames returns the non-empty names of the tenants, and never nil.
func (r *ranking) buildNames(source Source) []string {
	named := r.tenants
	if len(named) > 0 && source.GetTenantName(named[0].tenant) == "" {
		named = named[1:]
	}
	names := make([]string, len(named))
	for index := range names {
		names[index] = source.GetTenantName(named[index].tenant)
	}
	return names
}

// rankHolder updates the rankings for a holder that holderCount does not include yet.
func (u *Updater) rankHolder(scope Scope, table *Table, index uint32, added Holder) {
	cached := table.rankings.Get()
	if cached.updateCount++; cached.hasExpired() {
		table.rankings.Set(u.Reporter.Heap, nil)
	}
	ranked := table.rankings.Get().get(index)
	if ranked == nil {
		return
	}
	ranked.addInferredCharge(u.Source, scope, added, uint128.Value.Add)
	count := len(ranked.holders)
	if count == int(table.rows.Get(index).holderCount) || count > 0 && CompareHolders(added, ranked.holders[count-1]) < 0 {
		ranked.holders = store.InsertBounded(ranked.holders, added, RankingSize, CompareHolders)
	}
	u.tenants = u.Source.AppendTenants(u.tenants[:0], scope, added)
	for _, tenant := range u.tenants {
		ranked.countTenant(u.Source, tenant, 1)
	}
}

func (u *Updater) unrankHolder(scope Scope, table *Table, index uint32, removed Holder) {
	ranked := table.rankings.Get().get(index)
	if ranked == nil {
		return
	}
	ranked.addInferredCharge(u.Source, scope, removed, uint128.Value.Subtract)
	if position, found := slices.BinarySearchFunc(ranked.holders, removed, CompareHolders); found {
		ranked.holders = slices.Delete(ranked.holders, position, position+1)
	}
	u.tenants = u.Source.AppendTenants(u.tenants[:0], scope, removed)
	for _, tenant := range u.tenants {
		ranked.countTenant(u.Source, tenant, -1)
	}
}

// IsRanked reports whether CountTenant has any effect.
func (t *Table) IsRanked() bool { return t.rankings.Get() != nil }

// DropRankings must follow a change of the inference of a holder.
func (t *Table) DropRankings(heap *offheap.Heap) { t.rankings.Set(heap, nil) }

// CountTenant records that a holder which charges amounts has gained (1) or lost (-1) one of its tenants.
func (u *Updater) CountTenant(t *Table, amounts amount.Packed, tenant uint32, delta int32) {
	for name, value := range amounts.All() {
		if index, found := t.rows.Find(name); found && value > 0 && t.rankings.Get().get(index) != nil {
			t.rankings.Get().get(index).countTenant(u.Source, tenant, delta)
		}
	}
}

// findRanking returns a ranking with the first rules.MaxHolders holders of a counter.
func findRanking(heap *offheap.Heap, source Source, scope Scope, table *Table, index uint32) *ranking {
	isReused := table.rankings.Get().recordRead()
	if ranked := table.rankings.Get().get(index); ranked != nil && len(ranked.holders) >= min(rules.MaxHolders, int(table.rows.Get(index).holderCount)) {
		return ranked
	}
	// The first scan ranks one counter. A second one ranks all, so that alerts on many counters share a scan.
	ranksAll := table.IsRanked()
	scanned := &rankings{isReused: isReused}
	scanned.startRanking(index)
	if holderCount := int(table.rows.Get(index).holderCount); scope.Kind != rules.QuotaCounter {
		*scanned.byCounter[index] = ranking{holders: make([]Holder, 0, min(holderCount, RankingSize)), tenants: make([]tenantCount, 0, holderCount)}
	}
	if ranksAll {
		for other := range table.rows.All() {
			if other != index {
				scanned.startRanking(other)
			}
		}
	}
	var tenants []uint32
	selectedName := table.rows.Name(index)
	for holder, amounts := range source.IterateHolders(scope) {
		scanned.scanCost++
		for name, value := range amounts.All() {
			scanned.scanCost++
			if value == 0 || !ranksAll && name != selectedName {
				continue
			}
			charged := index
			if ranksAll {
				charged, _ = table.rows.Find(name)
			}
			holder.Charge = value
			ranked := scanned.byCounter[charged]
			ranked.addInferredCharge(source, scope, holder, uint128.Value.Add)
			ranked.holders = store.InsertBounded(ranked.holders, holder, RankingSize, CompareHolders)
			tenants = source.AppendTenants(tenants[:0], scope, holder)
			for _, tenant := range tenants {
				ranked.tenants = append(ranked.tenants, tenantCount{tenant, 1})
				scanned.scanCost++
			}
		}
	}
	for _, ranked := range scanned.byCounter {
		if ranked != nil {
			ranked.tenants = sumTenants(ranked.tenants)
			slices.SortFunc(ranked.tenants, func(a, b tenantCount) int {
				return strings.Compare(source.GetTenantName(a.tenant), source.GetTenantName(b.tenant))
			})
		}
	}
	if scanned.scanCost >= RankingSize {
		table.rankings.Set(heap, scanned)
	} else {
		table.rankings.Set(heap, nil)
	}
	return scanned.byCounter[index]
}

// sumTenants returns one element for each tenant, in order. It reuses the memory of counts.
func sumTenants(counts []tenantCount) []tenantCount {
	slices.SortFunc(counts, func(a, b tenantCount) int { return cmp.Compare(a.tenant, b.tenant) })
	sums := counts[:0]
	for _, next := range counts {
		if len(sums) > 0 && sums[len(sums)-1].tenant == next.tenant {
			sums[len(sums)-1].count += next.count
		} else {
			sums = append(sums, next)
		}
	}
	if len(sums) < cap(sums)/4 {
		return slices.Clone(sums)
	}
	return sums
}
