package incident

import (
	"cmp"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

const (
	// maxDetailedMembers is the number of members from which a record keeps no details of a new one, and adds none
	// whose condition it already follows.
	maxDetailedMembers = 64
	// maxMembers is the number of members from which a record forgets the inactive ones. The ledger bounds the others.
	maxMembers = 2048
	// An open record looks for expired members whenever their number reaches a multiple of expiryInterval.
	expiryInterval = 8
	// maxTenants bounds the tenants of a record. The alerts name the rest.
	maxTenants = 10_000
)

// Record is a breach: an incident, or what becomes one if its Timer runs out. Until it is resolved, describe derives
// the Summary, Description, Subjects and ActiveCount of its incident from Members.
type Record struct {
	api.Incident
	// Members is not empty until the record is resolved.
	Members []Member `json:"members,omitempty"`
	// Nodes has the nodes of the subjects that Members or Subjects does not name. It is replaced, never modified.
	Nodes api.NodeList `json:"nodes,omitempty"`
	// Cause is set in a summary of existing conditions.
	Cause string `json:"cause,omitempty"`
	// Timer is set until the record opens.
	Timer *Timer `json:"timer,omitempty"`
	// TenantLabel names the tenants at the opening. It never changes, because Alertmanager identifies by labels.
	TenantLabel string `json:"tenant_label,omitempty"`
	// OpenedEvent and ResolvedEvent are positions in the sequence of notifications, 0 if there is no such event.
	OpenedEvent   uint64 `json:"opened_event,omitempty"`
	ResolvedEvent uint64 `json:"resolved_event,omitempty"`
	// IsLocal marks an incident about the cell's own wait for a move or for the directory.
	IsLocal bool `json:"is_local,omitempty"`
	// PrecedingEvent is the resolution from when its cluster last left this cell, which OpenedEvent must not overtake.
	PrecedingEvent uint64 `json:"preceding_event,omitempty"`
	// Generation is that of the move which brought the incident to this cell, 0 if it opened here.
	Generation uint64 `json:"generation,omitempty"`
	// Deliveries holds, by destination, what differs from this cell's cursor and settings. It is replaced, never modified.
	Deliveries map[string]Delivery `json:"deliveries,omitempty"`
	// RestoredAt is when the cell recorded a DataLoss while the record was open. Receivers may have got its
	// resolution in the lost entries, so it is announced again if its breach goes on, and AnnouncedAt is then set instead.
	// AnnouncedAt is also set in a record that opens later. It makes the keys of its events unique.
	RestoredAt  time.Time `json:"restored_at,omitzero"`
	AnnouncedAt time.Time `json:"announced_at,omitzero"`

	index *memberIndex
	size  recordSize
}

// Member is one subject of a record.
type Member struct {
	api.IncidentSubject
	// Details holds escaped lines on what the action did, its likely cause and who is at risk.
	Details []string `json:"details,omitempty"`
	// Tenants are those whose silence covers it. nil stands for those of its record, and an empty list for none.
	Tenants []string `json:"tenants,omitzero"`
	// SubjectCount is the number of subjects for which a member without a Subject was added.
	SubjectCount int `json:"subject_count,omitempty"`
	// EndedAt is when its condition cleared, or when the event took place if it has no condition.
	EndedAt time.Time `json:"ended_at,omitzero"`
	// IsUntracked marks an active condition whose end the ledger may not report, as after a panic. It ends at the
	// latest when the cluster has no finding of its rule.
	IsUntracked bool `json:"is_untracked,omitempty"`
}

// scope is what distinguishes one incident of a cluster from another, apart from its tenants.
type scope struct {
	rule    api.Rule
	subject api.Subject
}

func (m *Member) getScope() scope {
	if rule := rules.Find(m.Rule); rule != nil {
		return scope{m.Rule, rule.GetIncidentSubject(m.Subject)}
	}
	return scope{m.Rule, m.Subject}
}

func (m *Member) setActive(isActive bool, at time.Time) {
	m.Active = isActive
	m.IsUntracked = false
	m.EndedAt = time.Time{}
	if !isActive {
		m.EndedAt = at
	}
}

func (r *Record) isActive() bool {
	return slices.ContainsFunc(r.Members, func(member Member) bool { return member.Active })
}

func (r *Record) listEvents() []uint64 {
	return slices.DeleteFunc([]uint64{r.OpenedEvent, r.ResolvedEvent}, func(position uint64) bool { return position == 0 })
}

func (r *Record) hasTenant(tenant string) bool {
	_, isListed := slices.BinarySearch(r.Tenants, tenant)
	return isListed
}

// AddTenants replaces r.Tenants, which readers and frozen states may share.
func (r *Record) AddTenants(tenants []string) {
	if len(r.Tenants) >= maxTenants {
		return
	}
	// An alert can name a thousand tenants, nearly all of which its incident already lists.
	missing := make([]string, 0, max(len(tenants)-len(r.Tenants), 0))
	next := 0
	for _, tenant := range tenants {
		if next < len(r.Tenants) && r.Tenants[next] == tenant {
			next++
			continue
		}
		index, isListed := slices.BinarySearch(r.Tenants, tenant)
		next = index
		if isListed {
			next++
		} else if tenant != "" {
			missing = append(missing, tenant)
		}
	}
	if len(missing) > 0 {
		slices.Sort(missing)
		r.Tenants = mergeSorted(r.Tenants, slices.Compact(missing))
	}
}

// mergeSorted returns the union of two sorted lists that share no element. It may return added, and modifies neither.
func mergeSorted(listed, added []string) []string {
	if len(listed) == 0 {
		return added
	}
	merged := make([]string, 0, len(listed)+len(added))
	for _, name := range added {
		count, _ := slices.BinarySearch(listed, name)
		merged = append(append(merged, listed[:count]...), name)
		listed = listed[count:]
	}
	return append(merged, listed...)
}

func (r *Record) addNodes(nodes ...string) {
	if slices.ContainsFunc(nodes, func(node string) bool { return node != "" && !r.Nodes.Matches(node) }) {
		r.Nodes = api.NewNodeList(slices.Concat(r.Nodes, nodes))
	}
}

func getSubjectNode(subject *api.IncidentSubject) string {
	return cmp.Or(subject.Node, subject.Subject.GetNode())
}

// addMember reports whether added is a new element of r.Members.
func (r *Record) addMember(added Member) bool {
	isFull := len(r.Members) >= maxDetailedMembers
	for index, member := range r.findByCondition(added.Condition) {
		if member.Subject == added.Subject && member.Rule == added.Rule {
			if index >= maxDetailedMembers {
				added.Details = nil
			}
			if member.Node != added.Node {
				r.addNodes(member.Node)
			}
			*member = added
			return false
		}
		if isFull && member.Active == added.Active {
			r.addNodes(getSubjectNode(&added.IncidentSubject))
			return false
		}
	}
	if isFull {
		added.Details = nil
	}
	r.Members = append(r.Members, added)
	return true
}

// setCondition records that the condition key began or ended at a time.
func (r *Record) setCondition(key api.ConditionKey, isActive bool, at instant) {
	for _, member := range r.findByCondition(key) {
		if member.Active != isActive {
			member.setActive(isActive, at.Cell)
		}
	}
	r.updateTimer(at)
}

func (r *Record) updateTimer(at instant) {
	if r.Timer != nil {
		r.Timer.setRunning(r.isActive(), at)
	}
}

// matchesFilter reports whether one of the record's subjects matches.
func (r *Record) matchesFilter(filter *api.IncidentFilter) bool {
	if filter.Node != "" && r.Nodes.Matches(filter.Node) {
		filter = new(*filter)
		filter.Node = ""
	}
	matchesMember := func(member Member) bool { return r.matchesSubject(filter, &member.IncidentSubject) }
	matchesListed := func(subject api.IncidentSubject) bool { return r.matchesSubject(filter, &subject) }
	return slices.ContainsFunc(r.Members, matchesMember) || slices.ContainsFunc(r.Subjects, matchesListed) ||
		r.matchesSubject(filter, &api.IncidentSubject{Rule: r.Rule})
}

// matchesSubject selects by the cluster's name alone, because an incident outlives the epoch in which it opened.
func (r *Record) matchesSubject(filter *api.IncidentFilter, subject *api.IncidentSubject) bool {
	name, _ := action.SplitEpoch(filter.Cluster)
	return action.SelectsCluster(name, r.Cluster) &&
		(filter.Rule == "" || filter.Rule == r.Rule || filter.Rule == subject.Rule) &&
		(filter.Tenant == "" || r.hasTenant(filter.Tenant)) &&
		(filter.Node == "" || filter.Node == getSubjectNode(subject))
}

func (r *Record) clone() *Record {
	cloned := *r
	cloned.setMembers(slices.Clone(r.Members))
	if r.Timer != nil {
		cloned.Timer = new(*r.Timer)
		cloned.Timer.Periods = slices.Clone(r.Timer.Periods)
	}
	return &cloned
}

func cloneRecords(records []*Record) []*Record {
	var cloned []*Record
	for _, record := range records {
		cloned = append(cloned, record.clone())
	}
	return cloned
}
