// Package counter keeps the counters of quotas, nodes, pools and devices, and evaluates the rules on them.
package counter

import (
	"iter"
	"math"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// rowBytes is the size of a counter besides its name.
const rowBytes = 104

// counter is a counter that is listed or in use. Between actions, any other has no row.
type counter struct {
	// used is the sum of the holderCount non-zero charges.
	used uint128.Value
	// limit is the published value. An unlisted counter keeps it only if it is in a pool.
	limit int64
	// baseline is negative if it is too large for the counter's unit, and then has the negated value in whole units.
	baseline int64
	// cachedLimit is the limit in force, capped at math.MaxInt64, or 0 if it has to be computed.
	cachedLimit int64
	holderCount uint32
	// changeIndex is the index in Updater.changes plus 1, or 0 if the current action has not touched the counter.
	changeIndex           uint32
	mask                  rules.Mask
	isListed, hasBaseline bool
	// isWithdrawn reports that the counter has been listed and unlisted in a pool, under feature.FirstListings.
	isWithdrawn bool
	// raise is the republish that raised the limit above the baseline under live charges, if any. It is immutable.
	raise offheap.Pinned[api.Republish]
}

// Scope locates the counters of a tenant, node, pool or device.
type Scope struct {
	Kind rules.CounterKind
	// Target is the index of the tenant, node or pool.
	Target, Device uint32
}

// IsInPool reports whether the counters have baselines and keep their limits while they are unlisted.
func (s Scope) IsInPool() bool { return s.Kind == rules.PoolCounter || s.Kind == rules.DeviceCounter }

// Source is the stage that owns some scopes.
type Source interface {
	GetTable(Scope) *Table
	GetSubject(Scope) api.Subject
	GetUnit(scope Scope, name string) string
	// SumByUnit returns the charges of a quota by the units of their nodes. It may be zero if all those are the quota's.
	SumByUnit(scope Scope, name string) amount.UnitSums
	// GetLimit returns the limit in force of a counter with a published limit.
	GetLimit(scope Scope, name string, published int64, isListed bool) uint128.Value
	// IterateHolders iterates over everything that charges the counters of a scope, with all its amounts.
	IterateHolders(Scope) iter.Seq2[Holder, amount.Packed]
	// AppendTenants appends the tenants of a holder. Only a device has several, one for each hold.
	AppendTenants([]uint32, Scope, Holder) []uint32
	GetTenantName(uint32) string
	DescribeHolder(Scope, Holder) api.Holder
	// GetNode returns the node of a scope, or "".
	GetNode(scope Scope) string
	// DescribeScope adds the node and the republishes of a counter.
	DescribeScope(scope Scope, name string, evidence *api.Evidence)
	// DescribeCharge sets the Change of an action that added a holder, whose charge is given as text.
	DescribeCharge(scope Scope, holder Holder, charge string, evidence *api.Evidence)
	// GetNodeChange reports whether the current action admitted a pod on the scope's node, or replaced that node.
	GetNodeChange(Scope) (isAdmitted, isReplaced bool)
	// HasUID reports whether the scope is a node that has a UID.
	HasUID(Scope) bool
	// HasPredecessor reports whether the scope is a node that got its UID while it had pods.
	HasPredecessor(Scope) bool
	// IsStale reports whether holder can be a pod of that predecessor.
	IsStale(Scope, Holder) bool
	// GetInference returns how the charges of holder came to their counters. That is rules.NoRename unless MayHaveInference is true.
	GetInference(Scope, Holder) rules.RenameInference
	MayHaveInference(Scope) bool
}

// Table holds the counters of one scope.
type Table struct {
	rows store.Table[counter]
	// rankings is nil unless a counter of a large scope has been described recently.
	rankings offheap.Pinned[rankings]
}

// Len returns the number of counters.
func (t *Table) Len() int { return t.rows.Len() }

// Find returns the index of a counter.
func (t *Table) Find(name string) (index uint32, found bool) { return t.rows.Find(name) }

// GetUsed returns the use of a counter, which is 0 if it has no row.
func (t *Table) GetUsed(name string) uint128.Value {
	if index, found := t.rows.Find(name); found {
		return t.rows.Get(index).used
	}
	return uint128.Value{}
}

// GetPublishedLimit returns the last published limit of a counter, which is 0 if it has no row.
func (t *Table) GetPublishedLimit(name string) int64 {
	if index, found := t.rows.Find(name); found {
		return t.rows.Get(index).limit
	}
	return 0
}

// IsListed reports whether the newest limits include a counter.
func (t *Table) IsListed(name string) bool {
	index, found := t.rows.Find(name)
	return found && t.rows.Get(index).isListed
}

// IsWithdrawn reports whether a counter has a positive limit that is no longer listed.
func (t *Table) IsWithdrawn(name string) bool {
	index, found := t.rows.Find(name)
	return found && !t.rows.Get(index).isListed && t.rows.Get(index).limit > 0
}

// IsChargedUnlisted reports whether a counter is in use and not listed.
func (t *Table) IsChargedUnlisted(name string) bool {
	index, found := t.rows.Find(name)
	return found && !t.rows.Get(index).isListed && !t.rows.Get(index).used.IsZero()
}

// IterateNames iterates over the counters, and says of each whether it is in use.
func (t *Table) IterateNames() iter.Seq2[string, bool] {
	return func(yield func(string, bool) bool) {
		for index, current := range t.rows.All() {
			if (current.isListed || !current.used.IsZero()) && !yield(t.rows.Name(index), !current.used.IsZero()) {
				return
			}
		}
	}
}

// Unshare moves the counters to new memory, so that an earlier copy of the table keeps what WriteCounters reads.
func (t *Table) Unshare(heap *offheap.Heap) { t.rows.Unshare(heap) }

// Free frees the memory of a table without counters.
func (t *Table) Free(heap *offheap.Heap) {
	t.rows.Free(heap)
	t.rankings.Set(heap, nil)
}

// PrefetchRows queues the first counters.
func (t *Table) PrefetchRows(p *store.Prefetcher) { t.rows.PrefetchRows(p) }

// PrefetchPair queues the counters at index and after it.
func (t *Table) PrefetchPair(p *store.Prefetcher, index uint32) { t.rows.PrefetchPair(p, index) }

// The stored values of counter.isListed and counter.isWithdrawn.
const (
	storedUnlisted = iota
	storedListed
	storedWithdrawn
)

func (c *counter) encodeListing() int64 {
	switch {
	case c.isListed:
		return storedListed
	case c.isWithdrawn:
		return storedWithdrawn
	default:
		return storedUnlisted
	}
}

// WriteCounters writes the counters of a pool or device, without what their charges determine.
func (t *Table) WriteCounters(w *format.Writer) {
	for index, written := range t.rows.All() {
		w.StartRecord(format.TagCounter)
		w.WriteStrings(t.rows.Name(index))
		w.WriteIntegers(written.limit, written.baseline, written.encodeListing())
		w.WriteFlags(written.raise.Get() != nil)
		if raise := written.raise.Get(); raise != nil {
			w.WriteRepublish(raise)
		}
	}
}

// getLimit returns the limit in force.
func getLimit(source Source, scope Scope, table *Table, index uint32) uint128.Value {
	current := table.rows.Get(index)
	if current.cachedLimit > 0 && current.cachedLimit < math.MaxInt64 {
		return uint128.New(current.cachedLimit)
	}
	limit := source.GetLimit(scope, table.rows.Name(index), current.limit, current.isListed)
	current.cachedLimit = limit.ClampToInt64()
	return limit
}

// isWithinBounds reports whether a use of used is certain to be in no condition and to leave the baseline as it is.
func (c *counter) isWithinBounds(scope Scope, used uint128.Value) bool {
	return !used.Exceeds(uint128.New(c.cachedLimit)) && (!scope.IsInPool() || c.raise.Get() == nil && !used.Exceeds(uint128.New(c.getBaseline())))
}

// getBaseline returns the baseline, clamped to math.MaxInt64.
func (c *counter) getBaseline() int64 { return int64(min(uint64(c.baseline), math.MaxInt64)) }

func (c *counter) updateBaseline(context *batch.Context) {
	// A restore has no settings yet, and must leave a legacy baseline as it was stored.
	canFall := context.Settings.Has(feature.FallingBaselines) && context.Purpose != batch.Restore
	if canFall && c.used.IsZero() {
		c.baseline = c.limit
	}
	if !c.hasBaseline || c.used.IsZero() || c.used.Exceeds(uint128.New(c.getBaseline())) {
		if c.limit > c.getBaseline() {
			c.baseline = c.limit
		}
		c.hasBaseline = true
	}
	if raise := c.raise.Get(); raise != nil && (c.used.IsZero() || c.limit <= raise.Before) {
		if canFall && !c.used.IsZero() {
			c.baseline = raise.Before
		}
		c.raise.Set(context.Heap, nil)
	}
}

// EstimateGrowth returns the size of the counters that have limits.
func EstimateGrowth(limits action.Amounts) (count int64) {
	for _, limit := range limits {
		count += int64(rowBytes + len(limit.Name))
	}
	return count
}
