package owner

import (
	"iter"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// The members of a node are its pods, and those of a pool its non-admin entries. A member is located by the scope of
// that node or pool and by its slot in node.pods or pool.entries.

var occupancyChecks = rules.SelectChecks[rules.OccupancyView]()

// occupancyKey identifies the members of a dedicated node or pool that belong to one other tenant, or to one untrusted
// namespace.
type occupancyKey struct {
	scope counter.Scope
	// party is the index of that tenant or namespace.
	party       uint32
	isUntrusted bool
}

// occupancy counts those members. Between actions the count is above 0.
type occupancy struct {
	count int32
	mask  rules.Mask
}

// occupancyChanges is what the current action has done to dedicated nodes and pools.
type occupancyChanges struct {
	touchedOccupancies map[occupancyKey]struct{}
	// placements lists the members that it added, in order. A later change may have removed them again.
	placements []placement
	// dedicationsBefore holds the earlier tenants of the nodes and pools whose tenant it changed.
	dedicationsBefore map[counter.Scope]string
	// uncheckedOccupancies has those with a pod that was bound while its node was unknown, and so is not a predecessor's.
	uncheckedOccupancies map[occupancyKey]bool
}

type placement struct {
	scope  counter.Scope
	slot   uint32
	record batch.RecordRef
}

func (c *occupancyChanges) hasOccupancyChanges() bool {
	return len(c.touchedOccupancies)+len(c.placements)+len(c.dedicationsBefore) > 0
}

func (s *State) getOccupancies(scope counter.Scope) *map[occupancyKey]occupancy {
	return &s.shards[batch.GetShard(scope.Target, len(s.shards))].occupancies
}

func (s *State) getDedicatedTenant(scope counter.Scope) string {
	if scope.IsInPool() {
		return s.pools[scope.Target].tenant.String()
	}
	return s.nodes[scope.Target].tenant.String()
}

// findOccupancy returns the occupancy of a member, if it is in one.
func (s *State) findOccupancy(scope counter.Scope, slot uint32) (key occupancyKey, found bool) {
	key.scope = scope
	if scope.IsInPool() {
		key.party = s.getEntryTenant(scope.Target, slot)
	} else if pod := s.getPod(scope.Target, slot); pod.IsUntrusted() {
		return occupancyKey{scope, pod.GetNamespace(), true}, s.getDedicatedTenant(scope) != ""
	} else {
		key.party = pod.GetTenant()
	}
	return key, router.IsOtherTenant(s.directory.GetTenantName(key.party), s.getDedicatedTenant(scope))
}

func (s *State) iterateMembers(scope counter.Scope) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if !scope.IsInPool() {
			for slot := range s.nodes[scope.Target].pods.All() {
				if !yield(slot) {
					return
				}
			}
			return
		}
		for slot, entry := range s.pools[scope.Target].entries.All() {
			if entry.state != entryAdmin && !yield(slot) {
				return
			}
		}
	}
}

// countMember adds a member to its occupancy (1), or removes it from there (-1).
func (w *Worker) countMember(scope counter.Scope, slot uint32, delta int32) {
	if key, found := w.findOccupancy(scope, slot); found {
		occupancies := w.getOccupancies(scope)
		counted := (*occupancies)[key]
		counted.count += delta
		invariants.Assert(counted.count >= 0, "an occupancy has a negative count")
		store.Put(occupancies, key, counted)
		store.Put(&w.touchedOccupancies, key, struct{}{})
	}
}

// notePlacement records a new member. A transaction can still dedicate its node or pool afterwards.
func (w *Worker) notePlacement(scope counter.Scope, slot uint32, record batch.RecordRef) {
	isTransaction := w.counterUpdater.Flags.Has(batch.Compound) && w.context.Purpose == batch.Actions
	if isTransaction || len(w.touchedOccupancies) > 0 && w.getDedicatedTenant(scope) != "" {
		w.placements = append(w.placements, placement{scope, slot, record})
	}
}

// setDedication sets field, which is the tenant of the node or pool of scope.
func (w *Worker) setDedication(scope counter.Scope, field *offheap.Text, tenant string) {
	before := field.String()
	if before == tenant {
		return
	}
	hasMembers := false
	for slot := range w.iterateMembers(scope) {
		w.countMember(scope, slot, -1)
		hasMembers = true
	}
	if _, found := w.dedicationsBefore[scope]; !found && hasMembers {
		store.Put(&w.dedicationsBefore, scope, before)
	}
	w.counterUpdater.ByteDelta += int64(len(tenant) - len(before))
	field.Set(w.context.Heap, tenant)
	for slot := range w.iterateMembers(scope) {
		w.countMember(scope, slot, 1)
	}
}

func (s *State) isStillPlaced(placed placement) bool {
	if placed.scope.IsInPool() {
		entries := &s.pools[placed.scope.Target].entries
		return entries.Has(placed.slot) && entries.Get(placed.slot).record == placed.record
	}
	return s.nodes[placed.scope.Target].pods.Get(placed.slot) == placed.record.Handle
}

func (w *Worker) evaluateOccupancies() {
	if len(w.touchedOccupancies) > 0 {
		newestSlots := map[occupancyKey]uint32{}
		for _, placed := range w.placements {
			if !w.isStillPlaced(placed) {
				continue
			}
			if key, found := w.findOccupancy(placed.scope, placed.slot); found {
				newestSlots[key] = placed.slot
			}
		}
		for key := range w.touchedOccupancies {
			view := &occupancyView{state: w.State, occupancyKey: key, stamp: w.getStamp()}
			view.newestSlot, view.hasNewMember = newestSlots[key]
			before, isChanged := w.dedicationsBefore[key.scope]
			view.isRededicated = isChanged && before != w.getDedicatedTenant(key.scope)
			_, isReplaced := w.GetNodeChange(key.scope)
			view.isReplaced = isReplaced && !w.uncheckedOccupancies[key]
			w.evaluateOccupancy(view)
		}
	}
	store.Empty(&w.touchedOccupancies)
	store.Empty(&w.dedicationsBefore)
	store.Empty(&w.uncheckedOccupancies)
	store.Truncate(&w.placements)
}

func (w *Worker) evaluateOccupancy(view *occupancyView) {
	occupancies := *w.getOccupancies(view.scope)
	evaluated := occupancies[view.occupancyKey]
	if evaluated.count == 0 {
		report.Remove[rules.OccupancyView](&w.Reporter, occupancyChecks, view, evaluated.mask)
		delete(occupancies, view.occupancyKey)
		return
	}
	report.Evaluate[rules.OccupancyView](&w.Reporter, occupancyChecks, view, &evaluated.mask)
	occupancies[view.occupancyKey] = evaluated
}

// occupancyView implements rules.OccupancyView.
type occupancyView struct {
	state *State
	occupancyKey
	stamp batch.Stamp
	// newestSlot is the last member that the action added, if hasNewMember is set.
	newestSlot                              uint32
	hasNewMember, isRededicated, isReplaced bool
}

func (v *occupancyView) GetSubject() api.Subject {
	subject := v.state.getSubject(v.scope)
	if v.isUntrusted {
		subject.Namespace = v.state.directory.GetNamespaceName(v.party)
	} else {
		subject.Tenant = v.state.directory.GetTenantName(v.party)
	}
	return subject
}

func (v *occupancyView) AppendNodes(nodes []string, _ *rules.Rule) []string {
	return append(nodes, v.state.getNodeName(v.scope))
}

func (v *occupancyView) AppendTenants(tenants []string) []string {
	return append(tenants, v.GetDedicatedTenant())
}

func (v *occupancyView) IsUntrusted() bool { return v.isUntrusted }

func (v *occupancyView) countMembers() int {
	return int((*v.state.getOccupancies(v.scope))[v.occupancyKey].count)
}

func (v *occupancyView) HasNewMember() bool { return v.hasNewMember }

func (v *occupancyView) IsRededicated() bool { return v.isRededicated }

func (v *occupancyView) IsReplaced() bool { return v.isReplaced }

func (v *occupancyView) GetDedicatedTenant() string { return v.state.getDedicatedTenant(v.scope) }

func (v *occupancyView) DescribeMembers(evidence *api.Evidence) {
	var newest []counter.Holder
	for slot := range v.state.iterateMembers(v.scope) {
		if key, found := v.state.findOccupancy(v.scope, slot); !found || key != v.occupancyKey {
			continue
		}
		var holder counter.Holder
		if v.scope.IsInPool() {
			holder, _ = v.state.getEntry(v.scope.Target, slot).GetHolder(slot)
		} else {
			holder = counter.NewHolder(v.state.getPod(v.scope.Target, slot).GetOrigin(), slot)
		}
		newest = store.InsertBounded(newest, holder, rules.MaxHolders, counter.CompareHolders)
	}
	evidence.Node = v.state.getNodeName(v.scope)
	evidence.HolderCount = v.countMembers()
	for _, holder := range newest {
		evidence.Holders = append(evidence.Holders, v.state.describeMember(v.scope, holder.Slot))
	}
}

func (v *occupancyView) DescribeChange(evidence *api.Evidence) {
	if v.isRededicated || !v.hasNewMember || v.state.context.Purpose == batch.Snapshot {
		v.DescribeMembers(evidence)
		evidence.Change = "dedicated " + rules.FormatScope(v.state.getSubject(v.scope)) + " to tenant " + v.GetDedicatedTenant()
		return
	}
	evidence.Node = v.state.getNodeName(v.scope)
	evidence.Holders = []api.Holder{v.state.describeMember(v.scope, v.newestSlot)}
	evidence.HolderCount = 1
	v.state.describePlacement(v.scope, v.newestSlot, v.stamp, "", evidence)
}
