// Package tenant is the second stage of a ledger: the tenant ledgers. They hold the entries of claims, and the quotas with
// the pods that charge them, sharded by tenant, and turn the router's operations into charges for the counter owners.
package tenant

import (
	"iter"

	"golang.org/x/sys/cpu"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// State is the state of all tenant ledgers. Shard i has the tenants for which batch.GetShard returns i, with the
// records of their objects, and at most one worker serves it at a time.
type State struct {
	records Records
	// tenants has the same indexes as the router's names. A free index has the zero row.
	tenants []tenant
	// tenantRows owns the memory of tenants.
	tenantRows offheap.List[tenant]
	context    *batch.Context
}

type tenant struct {
	counters counter.Table
	// pods is empty for router.NoTenant, which has no quota.
	pods  store.Slots[store.Handle]
	quota quota
}

// quota is the newest put_quota of a tenant. It is zero if that has no limits.
type quota struct {
	// limits is an amount.Packed.
	limits    offheap.Text
	units     store.Labels
	byteCount int64
}

// shard is the storage of one tenant ledger.
type shard struct {
	entries store.Arena[entryRecord]
	// claimMasks holds the claims that are in a condition.
	claimMasks map[store.Handle]rules.Mask
	// unitCaches is keyed by tenant. It is not stored, and CountBytes leaves it out.
	unitCaches map[uint32]unitCache
	_          cpu.CacheLinePad
}

// NewState returns empty tenant ledgers.
func NewState(context *batch.Context, directory *router.Directory, shardCount int) *State {
	shards := make([]shard, shardCount)
	for index := range shards {
		shards[index].entries.Heap = context.Heap
	}
	return &State{records: Records{directory, shards}, context: context}
}

// GetRecords returns what the counter owners may read.
func (s *State) GetRecords() *Records { return &s.records }

// Grow adds the rows of the tenants that the router has named. No worker may run.
func (s *State) Grow(tenantCount int) {
	if tenantCount > len(s.tenants) {
		s.tenantRows.Grow(s.context.Heap, tenantCount)
		s.tenants = s.tenantRows.Elements()
	}
}

// ForgetTenant resets the row of a tenant without objects and quota. No worker may run.
func (s *State) ForgetTenant(index uint32) {
	s.tenants[index].counters.Free(s.context.Heap)
	s.tenants[index].pods.Free(s.context.Heap)
	delete(*s.getUnitCaches(index), index)
}

// Reclaim frees the removed records. No worker of this stage or the next may run.
func (s *State) Reclaim() {
	for index := range s.records.shards {
		s.records.shards[index].entries.Reclaim(s.context.HasViews)
	}
}

// entryOverheadBytes is the most that an entry takes besides its text, with its slots in this stage and the next.
const entryOverheadBytes = 41 + entrySlotBytes

// EstimateGrowth returns the most that a change adds to the stage's size, apart from counters that it only names.
func EstimateGrowth(change action.Body) (count int64) {
	switch body := change.(type) {
	case *action.Bind:
		count = podSlotBytes
	case *action.Allocate:
		for index := range body.Devices {
			count += int64(entryOverheadBytes + len(body.Devices[index].Device) + amount.CountPackedBytes(body.Devices[index].Amounts))
		}
	case *action.PutQuota:
		count = router.CountDefinitionBytes(body) + counter.EstimateGrowth(body.Limits)
	}
	return count
}

func getQuotaScope(index uint32) counter.Scope {
	return counter.Scope{Kind: rules.QuotaCounter, Target: index}
}

// quotas implements counter.Source. The Slot of a holder is its index in tenant.pods.
type quotas struct{ *State }

func (q quotas) GetTable(scope counter.Scope) *counter.Table {
	return &q.tenants[scope.Target].counters
}

func (q quotas) GetSubject(scope counter.Scope) api.Subject {
	return api.Subject{Tenant: q.records.directory.GetTenantName(scope.Target)}
}

func (q quotas) GetUnit(scope counter.Scope, name string) string {
	unit, _ := q.tenants[scope.Target].quota.units.Get(name)
	return unit
}

func (quotas) GetLimit(_ counter.Scope, _ string, published int64, isListed bool) uint128.Value {
	if !isListed {
		return uint128.Max
	}
	return uint128.New(published)
}

func (q quotas) getPod(scope counter.Scope, slot uint32) store.Handle {
	return q.tenants[scope.Target].pods.Get(slot)
}

func (q quotas) IterateHolders(scope counter.Scope) iter.Seq2[counter.Holder, amount.Packed] {
	return func(yield func(counter.Holder, amount.Packed) bool) {
		for slot, handle := range q.tenants[scope.Target].pods.All() {
			if pod := q.records.directory.GetPod(handle); !yield(counter.NewHolder(pod.GetOrigin(), slot), pod.GetRequests()) {
				return
			}
		}
	}
}

// AppendTenants appends nothing, because the subject names the only one.
func (quotas) AppendTenants(tenants []uint32, _ counter.Scope, _ counter.Holder) []uint32 {
	return tenants
}

func (q quotas) GetTenantName(index uint32) string { return q.records.directory.GetTenantName(index) }

func (q quotas) DescribeHolder(scope counter.Scope, holder counter.Holder) api.Holder {
	return q.records.directory.DescribePod(q.getPod(scope, holder.Slot), q.context)
}

func (quotas) GetNode(counter.Scope) string { return "" }

func (quotas) DescribeScope(counter.Scope, string, *api.Evidence) {}

func (q quotas) DescribeCharge(scope counter.Scope, holder counter.Holder, charge string, evidence *api.Evidence) {
	node := q.records.directory.GetNodeName(q.records.directory.GetPod(q.getPod(scope, holder.Slot)).GetNode())
	rules.DescribeBinding(evidence, q.DescribeHolder(scope, holder), charge, node)
}

func (quotas) GetNodeChange(counter.Scope) (isAdmitted, isReplaced bool) { return false, false }

func (quotas) HasUID(counter.Scope) bool { return false }

func (quotas) HasPredecessor(counter.Scope) bool { return false }

func (quotas) IsStale(counter.Scope, counter.Holder) bool { return false }

func (quotas) GetInference(counter.Scope, counter.Holder) rules.RenameInference {
	return rules.NoRename
}

func (quotas) MayHaveInference(counter.Scope) bool { return false }
