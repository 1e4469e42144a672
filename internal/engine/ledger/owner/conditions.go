package owner

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// These methods write only masks and cached limits, which no frozen view reads, so they need no editPool.

// RescanCounters evaluates every counter under the current settings. The worker must serve all shards.
func (w *Worker) RescanCounters() {
	for index := range w.nodes {
		w.counterUpdater.Rescan(getNodeScope(uint32(index)), &w.nodes[index].counters)
	}
	for index := range uint32(len(w.pools)) {
		w.counterUpdater.Rescan(getPoolScope(index), &w.pools[index].counters)
		for deviceIndex, current := range w.pools[index].devices.All() {
			w.counterUpdater.Rescan(getDeviceScope(index, deviceIndex), current.getCounters())
		}
	}
}

// Rebuild evaluates every subject of the stage, for a batch.Rebuild in which the worker serves all shards.
func (w *Worker) Rebuild() {
	w.RescanCounters()
	for index := range uint32(len(w.pools)) {
		target := &w.pools[index]
		for deviceIndex, current := range target.devices.All() {
			if current.entryCount > 0 {
				w.evaluateDevice(member{index, deviceIndex})
			}
		}
		for slot := range w.iterateMembers(getPoolScope(index)) {
			w.evaluateEntry(member{index, slot})
		}
		for name := range target.drifts.GetMap() {
			w.evaluateDrift(driftRef{index, name})
		}
	}
	for index := range w.shards {
		w.rebuildForeignWrites(w.shards[index].foreignWrites)
		for key := range w.shards[index].occupancies {
			w.evaluateOccupancy(&occupancyView{state: w.State, occupancyKey: key})
		}
	}
}

// AnswerQuery is the stage's report.Finder.
func (s *State) AnswerQuery(query *report.Query) bool {
	subject := query.Subject
	scope, found := s.findScope(subject)
	switch {
	case !found:
		return false
	case occupancyChecks.FindCondition(query.Rule) != nil:
		return s.answerOccupancyQuery(query, scope)
	case writeChecks.FindCondition(query.Rule) != nil:
		return s.answerWriteQuery(query, scope)
	case subject.Counter != "":
		return scope.Kind == rules.PoolCounter && report.Answer[rules.DriftView](query, driftChecks, &driftView{s, driftRef{scope.Target, subject.Counter}}) ||
			counter.AnswerQuery(query, s.context, &counters{State: s}, scope)
	case scope.Kind != rules.DeviceCounter:
		return false
	case subject.Claim != "":
		return s.answerEntryQuery(query, scope)
	default:
		return report.Answer[rules.DeviceView](query, deviceChecks, new(s.newDeviceView(member{scope.Target, scope.Device}, 0)))
	}
}

// VisitNodeCounters visits the counters of a node, of its pools and of their held devices.
func (s *State) VisitNodeCounters(node string, visit func(rules.CounterView) bool) {
	source := &counters{State: s}
	if index, found := s.directory.FindNode(node); found {
		counter.VisitViews(s.context, source, getNodeScope(index), visit)
	}
	for index := range uint32(len(s.pools)) {
		if s.pools[index].node.String() == node {
			s.VisitPoolCounters(index, visit)
		}
	}
}

// VisitPoolCounters passes visit the counters of the pool index, and of its devices that are in use.
func (s *State) VisitPoolCounters(index uint32, visit func(rules.CounterView) bool) {
	source := &counters{State: s}
	counter.VisitViews(s.context, source, getPoolScope(index), visit)
	for deviceIndex, current := range s.pools[index].devices.All() {
		if current.entryCount > 0 {
			counter.VisitViews(s.context, source, getDeviceScope(index, deviceIndex), visit)
		}
	}
}

func (s *State) findScope(subject api.Subject) (scope counter.Scope, found bool) {
	if subject.Node != "" {
		index, found := s.directory.FindNode(subject.Node)
		return getNodeScope(index), found
	}
	index, found := s.directory.FindPool(subject.Pool)
	if !found || subject.Device == "" {
		return getPoolScope(index), found
	}
	deviceIndex, found := s.pools[index].devices.Find(subject.Device)
	return getDeviceScope(index, deviceIndex), found
}

func (s *State) answerOccupancyQuery(query *report.Query, scope counter.Scope) bool {
	key := occupancyKey{scope: scope, isUntrusted: query.Subject.Namespace != ""}
	var found bool
	if key.isUntrusted {
		key.party, found = s.directory.FindNamespace(query.Subject.Namespace)
	} else {
		key.party, found = s.directory.FindTenant(query.Subject.Tenant)
	}
	view := &occupancyView{state: s, occupancyKey: key}
	return found && view.countMembers() > 0 && report.Answer[rules.OccupancyView](query, occupancyChecks, view)
}

// answerEntryQuery searches the device's entries if they are few, and otherwise the claim's.
func (s *State) answerEntryQuery(query *report.Query, scope counter.Scope) bool {
	claim := s.directory.FindLiveObject(router.Claim, query.Subject.Claim)
	if claim == 0 {
		return false
	}
	answer := func(slot uint32) bool {
		return report.Answer[rules.EntryView](query, entryChecks, &entryView{s, member{scope.Target, slot}, 0})
	}
	target := &s.pools[scope.Target]
	if named := target.devices.Get(scope.Device); named.entryCount <= counter.RankingSize {
		for slot := range target.iterateEntries(named) {
			if s.getEntry(scope.Target, slot).GetClaim() == claim && answer(slot) {
				return true
			}
		}
		return false
	}
	for entry := range s.records.IterateEntries(claim) {
		if entry.GetPool() == scope.Target && entry.GetDevice() == query.Subject.Device && !entry.IsAdmin() && answer(*entry.GetOwnerSlot()) {
			return true
		}
	}
	return false
}
