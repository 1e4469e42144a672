package incident

import (
	"cmp"
	"slices"
	"strings"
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
)

// Record is a breach: an incident, or what becomes one if its Timer runs out. Until it is resolved, describe derives
// the Summary, Description, Subjects and ActiveCount of its incident from Members.
type Record struct {
	api.Incident
	// Members is set only in an encoding, and in a record that no cluster holds. A record that a cluster holds has
	// members instead, which is not empty.
	Members []Member `json:"members,omitempty"`
	// Nodes has the nodes of the subjects that Members or Subjects does not name. It is replaced, never modified.
	Nodes api.NodeList `json:"nodes,omitempty"`
	// HasCompleteLists lifts the bounds of Nodes and Tenants. Without it, a full Nodes matches every node.
	HasCompleteLists bool `json:"complete_lists,omitempty"`
	// Cause is set in a summary of existing conditions.
	Cause string `json:"cause,omitempty"`
	// Timer is set until the record opens.
	Timer *Timer `json:"timer,omitempty"`
	// TenantLabel names the tenants at the opening. It never changes, because Alertmanager identifies by labels.
	TenantLabel string `json:"tenant_label,omitempty"`
	// OmitsEpochLabel says that its label cluster lacks the epoch that Cluster has. It never changes either.
	OmitsEpochLabel bool `json:"omits_epoch_label,omitempty"`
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
	// MayBeResent is set if an unknown predecessor may have had its first alert. RecurredAt is then when a breach first
	// joined it while none of its conditions stood.
	MayBeResent bool      `json:"may_be_resent,omitempty"`
	RecurredAt  time.Time `json:"recurred_at,omitzero"`
	// HasTimedKey replaces MayBeResent at the opening. The keys of its events then have OpenedAt, unless they have AnnouncedAt.
	HasTimedKey bool `json:"has_timed_key,omitempty"`
	// PagedAt is when it paged by itself, if it could have joined a group instead.
	PagedAt time.Time `json:"paged_at,omitzero"`
	// Membership is set in a group.
	Membership *Membership `json:"membership,omitempty"`
	// WasGrouped is set only in Handover.State, for a member of a group of the former cell.
	WasGrouped bool `json:"was_grouped,omitempty"`

	// formerGroup is set while an incident that returns with its cluster is installed.
	formerGroup string
	members     memberList
	// tenantSet is nil, or has Tenants.
	tenantSet map[string]struct{}
	size      recordSize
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

	// alert and evidence, if they are set, stand for Details. Most members of a storm need none.
	alert    *api.Alert
	evidence *api.Evidence
}

func (m *Member) listDetails() []string {
	if m.alert != nil {
		return describeEvidence(*m.alert, m.evidence)
	}
	return m.Details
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

// packMembers moves r.Members to r.members, and makes r share its names.
func (r *Record) packMembers(names nameTable) {
	for index := range r.Members {
		r.members.setMember(index, &r.Members[index], true)
	}
	r.Members = nil
	r.internNames(names)
}

func (r *Record) internNames(names nameTable) {
	r.Cluster, r.Actor, r.Cause = names.internName(r.Cluster), names.internName(r.Actor), names.internName(r.Cause)
	r.Rule, r.Severity = api.Rule(names.internName(string(r.Rule))), api.Severity(names.internName(string(r.Severity)))
	r.Tenants, r.Nodes = names.internNames(r.Tenants), names.internNames(r.Nodes)
	isSameAlert := r.FirstAlertID == r.LastAlertID
	if r.FirstAlertID = strings.Clone(r.FirstAlertID); isSameAlert {
		r.LastAlertID = r.FirstAlertID
	}
}

// unpackMembers reverses packMembers, if that was called.
func (r *Record) unpackMembers() {
	if len(r.members.slots) > 0 {
		r.Members, r.members = r.members.listMembers(), memberList{}
	}
}

// hasMemberRule reports whether matches holds for the rule of a member.
func (r *Record) hasMemberRule(matches func(api.Rule) bool) bool {
	var previous api.Rule
	for index := range r.members.slots {
		rule := r.members.getRule(index)
		if (index == 0 || rule != previous) && matches(rule) {
			return true
		}
		previous = rule
	}
	return slices.ContainsFunc(r.Members, func(member Member) bool { return matches(member.Rule) })
}

// hasMember reports whether matches holds for a member, whose Details it must not read.
func (r *Record) hasMember(matches func(Member) bool) bool {
	for index := range r.members.slots {
		if matches(r.members.getStoredMember(index)) {
			return true
		}
	}
	return slices.ContainsFunc(r.Members, matches)
}

// getClusterName returns r.Cluster without its epoch.
func (r *Record) getClusterName() string {
	name, _ := action.SplitEpoch(r.Cluster)
	return name
}

func (r *Record) listEvents() []uint64 {
	return slices.DeleteFunc([]uint64{r.OpenedEvent, r.ResolvedEvent}, func(position uint64) bool { return position == 0 })
}

func (r *Record) addNodes(nodes ...string) {
	var missing []string
	for _, node := range nodes {
		if node != "" && !r.matchesUnlistedNode(node) {
			missing = append(missing, strings.Clone(node)) // A node can share the memory of r.members.text.
		}
	}
	if len(missing) > 0 && r.HasCompleteLists {
		r.Nodes = mergeSorted(r.Nodes, api.NewCompleteNodeList(missing))
	} else if len(missing) > 0 {
		r.Nodes = api.NewNodeList(slices.Concat(r.Nodes, missing))
	}
}

func (r *Record) matchesUnlistedNode(node string) bool {
	return r.Nodes.Contains(node) || !r.HasCompleteLists && r.Nodes.IsFull()
}

// addMemberNodes adds the nodes of the members at indexes.
func (r *Record) addMemberNodes(indexes []int) {
	var nodes []string
	for _, index := range indexes {
		if node := getSubjectNode(new(r.members.getSubject(index))); r.HasCompleteLists {
			nodes = append(nodes, node)
		} else {
			r.addNodes(node) // A truncated list has the first that were added, not the first by name.
		}
	}
	r.addNodes(nodes...)
}

func getSubjectNode(subject *api.IncidentSubject) string {
	return cmp.Or(subject.Node, subject.Subject.GetNode())
}

// addMember reports whether added is a new element of r.members.
func (r *Record) addMember(added *Member) bool {
	isFull := len(r.members.slots) >= maxDetailedMembers
	for index, slot := range r.members.findByCondition(hashCondition(added.Condition)) {
		if r.members.hasIdentity(index, added) {
			if former := r.members.getSubject(index).Node; former != added.Node {
				r.addNodes(former)
			}
			r.members.setMember(index, added, index < maxDetailedMembers)
			return false
		}
		if isFull && slot.isActive == added.Active {
			r.addNodes(getSubjectNode(&added.IncidentSubject))
			return false
		}
	}
	r.members.setMember(len(r.members.slots), added, !isFull)
	return true
}

// setCondition records that the condition key began or ended at a time.
func (r *Record) setCondition(key digest, isActive bool, at instant) {
	for _, slot := range r.members.findByCondition(key) {
		if slot.isActive != isActive {
			slot.setActive(isActive, at.Cell)
		}
	}
	r.updateTimer(at)
}

func (r *Record) updateTimer(at instant) {
	if r.Timer != nil {
		r.Timer.setRunning(r.members.isActive(), at)
	}
}

// matchesFilter reports whether one of the record's subjects matches.
func (r *Record) matchesFilter(filter *api.IncidentFilter) bool {
	if filter.Node != "" && r.matchesUnlistedNode(filter.Node) {
		filter = new(*filter)
		filter.Node = ""
	}
	if r.matchesSubject(filter, &api.IncidentSubject{Rule: r.Rule}) {
		return true
	}
	if !r.matchesSubject(&api.IncidentFilter{Cluster: filter.Cluster, Tenant: filter.Tenant}, &api.IncidentSubject{}) {
		return false
	}
	matchesListed := func(subject api.IncidentSubject) bool { return r.matchesSubject(filter, &subject) }
	for index := range r.members.slots {
		if matchesListed(r.members.getSubject(index)) {
			return true
		}
	}
	return slices.ContainsFunc(r.Subjects, matchesListed)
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
	cloned.members, cloned.tenantSet = r.members.clone(), nil
	cloned.Membership = r.Membership.clone()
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
