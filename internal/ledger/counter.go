package ledger

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
	"github.com/to-harbor/plimsoll/internal/quantity"
)

// counter is a counter that is listed or in use.
type counter struct {
	used uint128
	// limit is the published value. getLimit returns the limit in force.
	limit    int64
	baseline int64
	// holderCount is the number of non-zero charges.
	holderCount uint32
	// changeIndex is the index in accountant.changes plus 1, or 0 if the current action has not touched the counter.
	changeIndex           uint32
	isListed, hasBaseline bool
	// raise is the republish that raised the limit above the baseline under live charges, or nil. It is immutable.
	raise *api.Republish
	// ranking caches the largest holders of a counter that had an alert recently, or is nil.
	ranking *ranking
}

type counterTable = store.Table[counter]

type counterKind uint8

const (
	quotaCounter counterKind = iota
	nodeCounter
	poolCounter
	deviceCounter
)

// isInPool reports whether the counter has a baseline and keeps its limit while it is unlisted.
func (k counterKind) isInPool() bool { return k >= poolCounter }

func (k counterKind) getOverLimitRule() api.Rule {
	return [...]api.Rule{api.RuleQuotaExceeded, api.RuleNodeOvercommit, api.RuleCounterOvercommit, api.RuleCounterOvercommit}[k]
}

// counterScope locates the counters of a tenant, node, pool or device.
type counterScope struct {
	kind counterKind
	// target is the index of the tenant, node or pool.
	target, device uint32
}

// counterRef locates a counter.
type counterRef struct {
	counterScope
	index uint32
}

func (s *state) getCounters(scope counterScope) *counterTable {
	switch scope.kind {
	case quotaCounter:
		return &s.tenants.Get(scope.target).counters
	case nodeCounter:
		return &s.nodes.Get(scope.target).counters
	case poolCounter:
		return &s.pools.Get(scope.target).counters
	default:
		return &s.pools.Get(scope.target).devices.Get(scope.device).counters
	}
}

func (s *state) getCounter(ref counterRef) *counter {
	return s.getCounters(ref.counterScope).Get(ref.index)
}

func (s *state) getCounterName(ref counterRef) string {
	return s.getCounters(ref.counterScope).Name(ref.index)
}

func (s *state) getScopeSubject(scope counterScope) api.Subject {
	switch scope.kind {
	case quotaCounter:
		return api.Subject{Tenant: s.tenants.Name(scope.target)}
	case nodeCounter:
		return api.Subject{Node: s.nodes.Name(scope.target)}
	case poolCounter:
		return api.Subject{Pool: s.pools.Name(scope.target)}
	default:
		return api.Subject{Pool: s.pools.Name(scope.target), Device: s.pools.Get(scope.target).devices.Name(scope.device)}
	}
}

// getLimit returns the limit in force for the counter at ref: the published one, oversubscribed, then capped by a pin.
func (s *state) getLimit(ref counterRef, current *counter) uint128 {
	limit := newUint128(current.limit)
	switch {
	case ref.kind == quotaCounter:
		if !current.isListed {
			return noLimit
		}
		return limit
	case ref.kind != nodeCounter:
	case !current.isListed && s.nodes.Get(ref.target).definition == nil:
		return noLimit
	case len(s.settings.oversubscription) > 0:
		limit = s.settings.oversubscribe(s.getCounterName(ref), s.nodes.Get(ref.target).definition.Labels, current.limit)
	}
	if len(s.settings.pinnedLimits) > 0 {
		return s.applyPin(ref, limit)
	}
	return limit
}

func (s *state) applyPin(ref counterRef, limit uint128) uint128 {
	subject := s.getScopeSubject(ref.counterScope)
	pin, found := s.settings.pinnedLimits[counterName{subject.Node, subject.Pool, subject.Device, s.getCounterName(ref)}]
	if !found {
		return limit
	}
	if pinned := newUint128(quantity.ConvertToUnit(pin, s.getUnit(ref))); limit.exceeds(pinned) {
		return pinned
	}
	return limit
}

func (s *state) isOverLimit(ref counterRef) bool {
	current := s.getCounter(ref)
	return current.used.exceeds(s.getLimit(ref, current))
}

// isInflated reports whether a counter's charges exceed the baseline from which a republish raised its limit.
func (s *state) isInflated(ref counterRef) bool {
	current := s.getCounter(ref)
	return current.raise != nil && current.used.exceeds(newUint128(current.raise.Before))
}
