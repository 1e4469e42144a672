package incident

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// A group is an incident of the cell that pages for incidents of several clusters, its members. A member stays an incident
// of its cluster. Alertmanager gets it with the label of its group, and a webhook gets only the group.
//
// Invariants:
//   - An incident joins a group when it is first announced in this cell, or never. So a muted incident is in none.
//   - A group is open exactly while it has an open member.
//   - No destination is handed a member at a move. The new cell announces it, by itself or in a group of its own.

const (
	// groupThreshold is the number of open incidents that have paged within groupWindow, from which further ones form a group.
	groupThreshold = 10
	// A group takes a member within groupWindow of the last one, and maxGroupAge of its opening. A later breach is news.
	groupWindow = 10 * time.Minute
	maxGroupAge = time.Hour
	// groupUpdateInterval is the least time between two openings of a group, each of which names further tenants.
	groupUpdateInterval = 250 * time.Millisecond
	// maxDescribedClusters keeps the description of a group short enough for a page.
	maxDescribedClusters = 50
)

// Membership is the part of a record that makes it a group.
type Membership struct {
	// Clusters has each cluster that has had a member, by its name without an epoch.
	Clusters map[string]GroupCluster `json:"clusters"`
	// OpenCount is the number of open members.
	OpenCount int `json:"open_count,omitempty"`
	// UpdateCount is the number of openings after the first. SentAt is the time of the last opening.
	UpdateCount uint64    `json:"update_count,omitempty"`
	SentAt      time.Time `json:"sent_at"`
	// NeedsUpdate is set while the last opening lacks a tenant that some webhook must learn of.
	NeedsUpdate bool `json:"needs_update,omitempty"`
}

// GroupCluster describes the members that a group has had in one cluster.
type GroupCluster struct {
	OpenCount int `json:"open_count,omitempty"`
	// Tenants has those of each member. It is replaced, never modified.
	Tenants []string `json:"tenants,omitempty"`
	// Summary is that of the first member.
	Summary string `json:"summary"`
}

// groupKey is what the members of a group have in common.
type groupKey struct {
	origin
	severity api.Severity
}

func (r *Record) getGroupKey() groupKey { return groupKey{r.getOrigin(), r.Severity} }

func (m *Membership) clone() *Membership {
	if m == nil {
		return nil
	}
	cloned := *m
	cloned.Clusters = maps.Clone(m.Clusters)
	return &cloned
}

// hasCluster is false if m is nil.
func (m *Membership) hasCluster(name string) (isListed bool) {
	if m != nil {
		_, isListed = m.Clusters[name]
	}
	return isListed
}

// indexPage makes an open record count towards groupThreshold, if it has paged by itself.
func (s *State) indexPage(open *Record) {
	if !open.PagedAt.IsZero() {
		s.pagesByGroupKey[open.getGroupKey()] = append(s.pagesByGroupKey[open.getGroupKey()], open)
	}
}

func (s *State) unindexPage(open *Record) {
	if key := open.getGroupKey(); !open.PagedAt.IsZero() {
		if s.pagesByGroupKey[key] = removeRecord(s.pagesByGroupKey[key], open); len(s.pagesByGroupKey[key]) == 0 {
			delete(s.pagesByGroupKey, key)
		}
	}
}

// assignGroup precedes the first event of open in this cell. It makes open a member of a group, or counts it as a page.
func (s *State) assignGroup(open *Record) {
	if !s.hasFeature(feature.IncidentGroups) || open.Cluster == "" || open.Cause != "" || rules.Find(open.Rule) == nil {
		return
	}
	group := s.findAdmittingGroup(open)
	if group == nil && !s.isWidespread(open) {
		open.PagedAt = s.Time
		s.indexPage(open)
		return
	}
	s.prepareChange("")
	if group == nil {
		s.openGroup(open)
		return
	}
	group.Membership.NeedsUpdate = s.addGroupMember(group, open) || group.Membership.NeedsUpdate
	for _, cursor := range s.Cursors {
		if !cursor.CountsAlerts && group.Deliveries[cursor.Destination].IsFiltered && group.matchesCluster(&cursor.Filter, open.getClusterName()) {
			s.prepareAllChanges()
			s.setFilter(cursor, cursor.Filter)
		}
	}
	if !group.RestoredAt.IsZero() {
		s.announceIncident(group)
	} else if group.isUpdateDue(s.Time) {
		s.updateGroup(group)
	}
}

// findAdmittingGroup returns the newest group of added's key if that can take added, or nil.
func (s *State) findAdmittingGroup(added *Record) *Record {
	for _, group := range slices.Backward(cmp.Or(s.Clusters[""], &Cluster{}).byOrigin[added.getOrigin()]) {
		if group.Membership == nil || group.Severity != added.Severity {
			continue
		}
		// The resolution from when its cluster last left this cell would end an alert with the same labels.
		hasLeft := added.formerGroup == group.ID
		isRecent := s.Time.Sub(group.UpdatedAt).Abs() < groupWindow && s.Time.Sub(group.OpenedAt).Abs() < maxGroupAge
		if hasLeft || !isRecent || len(group.Tenants)+len(added.Tenants) > maxTenants {
			return nil
		}
		return group
	}
	return nil
}

// isWidespread reports whether groupThreshold incidents like added have paged recently, and not only in its cluster.
func (s *State) isWidespread(added *Record) bool {
	recentCount, hasOtherCluster, name := 0, false, added.getClusterName()
	for _, paged := range s.pagesByGroupKey[added.getGroupKey()] {
		if s.Time.Sub(paged.PagedAt).Abs() < groupWindow {
			recentCount++
			hasOtherCluster = hasOtherCluster || paged.getClusterName() != name
		}
	}
	return recentCount >= groupThreshold && hasOtherCluster
}

func (s *State) openGroup(first *Record) {
	// The same incident can be the first member of a group in each cell to which its cluster moves.
	id := first.ID + ":group"
	if first.Generation > 0 {
		id += fmt.Sprintf("-%d", first.Generation)
	}
	group := &Record{
		Incident:   api.Incident{ID: fmt.Sprintf("%s:%d", id, s.Time.Unix()), Rule: first.Rule, Actor: first.Actor, Severity: first.Severity, OpenedAt: s.Time},
		Members:    []Member{{IncidentSubject: api.IncidentSubject{Rule: first.Rule}}},
		Membership: &Membership{Clusters: map[string]GroupCluster{}, SentAt: s.Time},
	}
	cell := s.EnsureCluster("")
	s.makeIDUnique(group)
	s.addGroupMember(group, first)
	s.renewKey(group)
	s.insertIncident(cell, group)
}

// addGroupMember reports whether some webhook that gets added has not been told of one of its tenants.
func (s *State) addGroupMember(group, added *Record) (hasNewTenant bool) {
	name := added.getClusterName()
	listed, isListed := group.Membership.Clusters[name]
	if !isListed {
		listed.Summary = added.members.getMember(0).Summary
	}
	listed.OpenCount++
	group.Membership.Clusters[name] = listed
	group.Membership.OpenCount++
	group.UpdatedAt, added.Group = s.Time, group.ID
	return s.addGroupTenants(group, name, added.Tenants)
}

// extendGroup follows the addition of tenants to an open member. The next review updates its group.
func (s *State) extendGroup(member *Record, tenants []string) {
	s.prepareChange("")
	group := s.recordsByID[member.Group]
	group.Membership.NeedsUpdate = s.addGroupTenants(group, member.getClusterName(), tenants) || group.Membership.NeedsUpdate
}

// addGroupTenants takes the tenants of a member in the cluster name, and has the result of addGroupMember.
func (s *State) addGroupTenants(group *Record, name string, tenants []string) (hasNewTenant bool) {
	listed := group.Membership.Clusters[name]
	merged := Record{Incident: api.Incident{Tenants: listed.Tenants}}
	merged.AddTenants(tenants)
	countBefore := len(group.Tenants)
	group.addTenants(tenants, s.names)
	hasNewTenant = len(group.Tenants) > countBefore
	for _, cursor := range s.Cursors {
		// Such a webhook has been told only of the tenants in the clusters that it selects.
		isSelective := cursor.isWebhook && len(cursor.Filter.Clusters) > 0 && group.matchesCluster(&cursor.Filter, name)
		hasNewTenant = hasNewTenant || isSelective && len(merged.Tenants) > len(listed.Tenants) && !group.Deliveries[cursor.Destination].IsFiltered
	}
	listed.Tenants = merged.Tenants
	group.Membership.Clusters[name] = listed
	return hasNewTenant
}

// removeGroupMember follows the resolution of a member. The last one gives the group its resolution.
func (s *State) removeGroupMember(resolved *Record) {
	s.prepareChange("")
	group, name := s.recordsByID[resolved.Group], resolved.getClusterName()
	listed := group.Membership.Clusters[name]
	listed.OpenCount--
	group.Membership.Clusters[name] = listed
	if group.Membership.OpenCount--; group.Membership.OpenCount == 0 {
		s.resolveIncident(s.Clusters[""], group, resolved.Resolution)
	}
}

// closeGroup closes each member, and so the group.
func (s *State) closeGroup(group *Record, note *api.OperatorNote) error {
	var members []*Record
	for _, name := range group.listOpenClusters() {
		if s.isFenced(name) {
			return fmt.Errorf("%w: cluster %s of group %s is moving", ErrConflict, name, group.ID)
		}
		members = append(members, slices.DeleteFunc(slices.Clone(s.Clusters[name].Open), func(open *Record) bool { return open.Group != group.ID })...)
	}
	group.Closed = note
	for _, member := range members {
		member.Closed = note
		s.resolveIncident(s.findCluster(member.Cluster), member, api.ResolutionClosed)
	}
	return nil
}

func (r *Record) listOpenClusters() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.Membership.Clusters)), func(name string) bool { return r.Membership.Clusters[name].OpenCount == 0 })
}

// matchesCluster reports whether filter selects the incidents like r in the cluster name.
func (r *Record) matchesCluster(filter *config.Filter, name string) bool {
	return filter.Matches(name, r.Rule, r.Severity)
}

// hasSelectedMember reports whether filter selects an open member of the group r.
func (r *Record) hasSelectedMember(filter *config.Filter) bool {
	for name, listed := range r.Membership.Clusters {
		if listed.OpenCount > 0 && r.matchesCluster(filter, name) {
			return true
		}
	}
	return false
}

// isPagedByGroup reports whether the endpoint of cursor gets the group of r instead of r.
func (r *Record) isPagedByGroup(cursor *Cursor) bool {
	return r.Group != "" && cursor.isWebhook && r.matchesCluster(&cursor.Filter, r.Cluster)
}

func (r *Record) isUpdateDue(now time.Time) bool {
	return r.Membership != nil && r.Membership.NeedsUpdate && now.Sub(r.Membership.SentAt).Abs() >= groupUpdateInterval
}

// updateGroup replaces the opening of group by one with a new key. Unlike announceIncident it applies no filter, because
// an endpoint that has an earlier opening must get the resolution.
func (s *State) updateGroup(group *Record) {
	group.Membership.UpdateCount++
	group.Membership.SentAt, group.Membership.NeedsUpdate = s.Time, false
	s.forgetEvents(group)
	group.OpenedEvent = s.appendEvent(group)
}

// IsOpeningReplaced reports whether a later opening has replaced that of a group, whose resolution endpoint is yet to get.
func (t *Tracker) IsOpeningReplaced(endpoint *config.Endpoint, opening *Event) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	cursor, group := t.state.findCursor(endpoint), t.state.recordsByID[opening.Incident.ID]
	return cursor != nil && group != nil && group.Resolution == "" && group.OpenedEvent > opening.Position && t.state.isDeliveredHere(group, cursor.Destination)
}

// RefreshOpening gives opening, which is of a group, the present description. It may have waited for its claim while an
// update was sent, and would otherwise follow that with fewer tenants.
func (t *Tracker) RefreshOpening(endpoint *config.Endpoint, opening *Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cursor, group := t.state.findCursor(endpoint), t.state.recordsByID[opening.Incident.ID]; cursor != nil && group != nil {
		opening.Incident = group.newEvent(group.OpenedEvent, cursor).Incident
	}
}

// requestGroupUpdates follows a change of a webhook's filter, which may now select further tenants of a group that it has.
func (s *State) requestGroupUpdates(cursor *Cursor) {
	for _, open := range cmp.Or(s.Clusters[""], &Cluster{}).Open {
		if open.Membership != nil && cursor.isWebhook && !open.Deliveries[cursor.Destination].IsFiltered {
			open.Membership.NeedsUpdate = true
		}
	}
}

// describeGroup returns the group r with the clusters that filter selects, or with all if it selects none.
func (r *Record) describeGroup(filter *config.Filter) api.Incident {
	described, names := r.Incident, slices.Sorted(maps.Keys(r.Membership.Clusters))
	described.Clusters = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !r.matchesCluster(filter, name) })
	if len(described.Clusters) == 0 {
		described.Clusters = names
	} else if len(described.Clusters) < len(names) {
		described.Tenants = nil
		for _, name := range described.Clusters {
			described.Tenants = append(described.Tenants, r.Membership.Clusters[name].Tenants...)
		}
		slices.Sort(described.Tenants)
		described.Tenants = slices.Compact(described.Tenants)
	}
	example := described.Clusters[0]
	for _, name := range slices.Backward(described.Clusters) {
		if count := r.Membership.Clusters[name].OpenCount; count > 0 {
			described.MemberCount += count
			example = name
		}
	}
	described.Summary = fmt.Sprintf("Violations of %s by %s across clusters, such as in %s: %s",
		r.Rule, display.Escape(cmp.Or(r.Actor, "an unknown actor")), example, r.Membership.Clusters[example].Summary)
	lines := []string{
		fmt.Sprintf("At least %d incidents of this rule and actor have paged, in several clusters. This group pages for the further ones.", groupThreshold),
		fmt.Sprintf("It has %s. Run plimsoll incidents.", english.Plural(described.MemberCount, "open member", "")),
		"Affected clusters: " + display.JoinFirst(described.Clusters, maxDescribedClusters) + ".",
	}
	described.Description = strings.Join(append(lines, listClosingLines(described.Tenants, r.Rule)...), "\n")
	return described
}
