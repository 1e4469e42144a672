package incident

import (
	"maps"
	"slices"
	"sort"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// Bounds on the resolved incidents that are kept.
const (
	resolvedHistoryLength = 1000
	// maxUndeliveredResolved applies while an endpoint still lacks the oldest of them.
	maxUndeliveredResolved = 20_000
)

// IsResolvedHistoryFull reports whether the tracker may have forgotten a resolved incident.
func (t *Tracker) IsResolvedHistoryFull() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.state.Resolved) >= resolvedHistoryLength
}

func (s *State) trimResolved() {
	if len(s.Resolved) > resolvedHistoryLength && s.hasFeature(feature.SharedResolvedHistory) && !s.isUndelivered(s.Resolved[0].ResolvedEvent) {
		s.trimLargestHistories()
	}
	for len(s.Resolved) > resolvedHistoryLength {
		oldest := s.Resolved[0]
		if len(s.Resolved) <= maxUndeliveredResolved && s.isUndelivered(oldest.ResolvedEvent) {
			return
		}
		s.forgetResolved(oldest)
		s.Resolved[0] = nil
		s.Resolved = s.Resolved[1:]
	}
}

// trimLargestHistories forgets the oldest delivered records of the tenants that have more than an equal share.
func (s *State) trimLargestHistories() {
	counts := map[string]int{}
	for _, resolved := range s.Resolved {
		counts[resolved.TenantLabel]++
	}
	// share is the highest bound for each tenant under which all of them fit.
	share := sort.Search(resolvedHistoryLength, func(candidate int) bool {
		keptCount := 0
		for _, count := range counts {
			keptCount += min(count, candidate+1)
		}
		return keptCount > resolvedHistoryLength
	})
	excessCount := len(s.Resolved) - resolvedHistoryLength
	s.Resolved = slices.DeleteFunc(s.Resolved, func(resolved *Record) bool {
		if excessCount == 0 || counts[resolved.TenantLabel] <= share || s.isUndelivered(resolved.ResolvedEvent) {
			return false
		}
		counts[resolved.TenantLabel]--
		excessCount--
		s.forgetResolved(resolved)
		return true
	})
}

// forgetResolved removes resolved from everything but s.Resolved.
func (s *State) forgetResolved(resolved *Record) {
	for _, key := range slices.Sorted(maps.Keys(s.Cursors)) {
		for _, position := range resolved.listEvents() {
			if !s.Cursors[key].CountsAlerts {
				s.dropPosition(key, position)
			}
		}
	}
	s.forgetEvents(resolved)
	s.resolvedBytes -= resolved.measureBytes()
	if !s.isSuperseded(resolved) {
		delete(s.recordsByID, resolved.ID)
	}
}
