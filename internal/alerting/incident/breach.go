package incident

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

const (
	// stormThreshold is the number of open incidents of one cluster, rule and actor from which further breaches join
	// one storm incident.
	stormThreshold = 10
	// maxOpenIncidents is the count from which every new breach joins a storm of its cluster and rule, because a
	// source can name any number of actors.
	maxOpenIncidents = 5000
	// reservedIncidentCount is the number of incidents that a cluster can open whatever the others have.
	reservedIncidentCount = 32
	// maxDelayedRecords bounds the timers of a cluster. A breach that finds all of them running is a storm.
	maxDelayedRecords = 4096
	// adoptionWindow is how long after one adoption the next joins its summary. Namespaces are labelled in bulk.
	adoptionWindow = 10 * time.Minute
	// maxLabelTenants bounds the tenants in Record.TenantLabel.
	maxLabelTenants = 16
)

// breach is a record whose members have one scope, and that is in no cluster's lists yet.
type breach struct {
	*Record
	// victims are the tenants that an incident must have to cover it. Record.Tenants can have further ones.
	victims []string
	delay   time.Duration
	start   instant
	// sibling is an incident of another rule, which the same action has for the same breach, or nil.
	sibling *Record
	// scope is the digest of the scope of its first member.
	scope digest
}

// newRecordBreach returns the breach of a record that no cluster holds, whose tenants are all victims.
func newRecordBreach(record *Record) breach {
	firstScope := record.Members[0].getScope()
	return breach{Record: record, victims: record.Tenants, scope: firstScope.hash()}
}

// canStorm reports whether every action can cause another such record.
func (r *Record) canStorm() bool {
	return r.Cause == "" || r.Cause == string(ledger.CauseAction) || r.Cause == string(ledger.CauseUncertainty)
}

// addBreaches adds the breaches of one report. Those that can join another rule's incident come last.
func (s *State) addBreaches(tracked *Cluster, breaches []breach) {
	if len(breaches) == 1 {
		s.addBreach(tracked, breaches[0])
		return
	}
	type nodeRule struct {
		node string
		rule api.Rule
	}
	hasRule := func(name api.Rule) bool {
		return slices.ContainsFunc(breaches, func(other breach) bool { return other.Rule == name })
	}
	incidents := map[nodeRule]*Record{}
	var joining []breach
	for _, added := range breaches {
		if rule := rules.Find(added.Rule); rule != nil && rule.JoinsRule != "" && hasRule(rule.JoinsRule) {
			joining = append(joining, added)
			continue
		}
		node := added.Members[0].Node
		if open := s.addBreach(tracked, added); open != nil && node != "" {
			incidents[nodeRule{node, added.Rule}] = open
		}
	}
	for _, added := range joining {
		open := incidents[nodeRule{added.Members[0].Subject.Node, rules.Find(added.Rule).JoinsRule}]
		if open != nil && s.canPageFor(open, added.Record) {
			added.sibling = open
		}
		s.addBreach(tracked, added)
	}
}

// canPageFor reports whether open is as severe as added, and passes every filter that added would pass at that severity.
func (s *State) canPageFor(open, added *Record) bool {
	isMissed := func(receiver config.Receiver) bool {
		return receiver.Filter.Matches(added.Cluster, added.Rule, open.Severity) && !receiver.Filter.Matches(open.Cluster, open.Rule, open.Severity)
	}
	return open.isAsSevereAs(added) && !slices.ContainsFunc(s.Settings.Receivers, isMissed)
}

func (r *Record) isAsSevereAs(other *Record) bool {
	return r.Severity == other.Severity || r.Severity == api.SeverityCritical
}

// addBreach pages for added now, or starts its timer, unless an incident covers it. It returns the incident, if it is open.
func (s *State) addBreach(tracked *Cluster, added breach) *Record {
	hasEvent := slices.ContainsFunc(added.Members, func(member Member) bool { return !member.Active })
	isStorm := func(open *Record) bool { return open.Storm }
	switch {
	case added.delay == 0 || hasEvent || s.findCoveringIncident(tracked, added) != nil:
	case len(tracked.Delayed) >= maxDelayedRecords && slices.ContainsFunc(tracked.byOrigin[added.getOrigin()], isStorm):
		added.Storm = true
	case tracked.delayBreach(added, s.names):
		return nil
	default:
		added.Storm = added.canStorm()
	}
	return s.pageBreach(tracked, added)
}

// delayBreach starts or resumes the timer of the breach's scope. It returns false if no timer is free.
func (c *Cluster) delayBreach(added breach, names nameTable) bool {
	for delayed := range c.byScope.find(added.scope) {
		// A scope has at most one delayed record of each cause.
		if delayed.Timer == nil || delayed.Cause != added.Cause {
			continue
		}
		// Another subject of the earlier alert may have opened an incident under its ID since.
		if !delayed.Timer.isRunning() {
			delayed.ID = added.ID
			delayed.Cluster, delayed.Actor = names.internName(added.Cluster), names.internName(added.Actor)
		}
		if !delayed.Timer.isRunning() || !delayed.isAsSevereAs(added.Record) {
			delayed.Severity, delayed.Timer.Delay = added.Severity, added.delay
		}
		c.mergeRecord(delayed, added.Record, names)
		delayed.Timer.setRunning(true, added.start)
		return true
	}
	if len(c.Delayed) >= maxDelayedRecords {
		c.removeDelayed(func(delayed *Record) bool { return !delayed.Timer.isRunning() })
	}
	if len(c.Delayed) >= maxDelayedRecords {
		return false
	}
	added.Timer = &Timer{Delay: added.delay, Start: added.start}
	c.Delayed = append(c.Delayed, added.Record)
	c.holdRecord(added.Record, names)
	return true
}

// pageBreach adds the breach to the incident that covers it, or else to a new one, and returns that incident.
func (s *State) pageBreach(tracked *Cluster, added breach) *Record {
	target := s.findCoveringIncident(tracked, added)
	if target == nil && added.canStorm() {
		target = s.assignStorm(tracked, added.Record)
	}
	if target == nil {
		s.openIncident(tracked, added.Record)
		return added.Record
	}
	s.joinIncident(tracked, target, added.Record)
	return target
}

// joinIncident adds to an open incident, which is announced if its receivers may not know that it is open.
func (s *State) joinIncident(tracked *Cluster, open, added *Record) {
	countBefore, tenantsBefore := len(open.members.slots), open.Tenants
	isRecurrence := open.recordRecurrence(s.Time)
	tracked.mergeRecord(open, added, s.names)
	if isRecurrence && s.repeatsAtOnce(added) && !open.Muted && !s.isMuted(added, s.Time) {
		s.repeatOpening(open)
	}
	if open.Group != "" && len(open.Tenants) > len(tenantsBefore) {
		s.extendGroup(open, subtractSorted(open.Tenants, tenantsBefore))
	}
	if len(open.members.slots)/expiryInterval > countBefore/expiryInterval {
		tracked.forgetExpiredMembers(open, s.Time.Add(-s.Settings.Incidents.GetResolveAfter()))
	}
	for _, cursor := range s.Cursors {
		if !cursor.CountsAlerts && open.Deliveries[cursor.Destination].IsFiltered && !open.isPagedByGroup(cursor) && open.passesFilter(&cursor.Filter, added) {
			s.prepareAllChanges()
			s.setFilter(cursor, cursor.Filter)
		}
	}
	if (open.Muted || !open.RestoredAt.IsZero()) && !s.isMuted(added, s.Time) {
		s.announceIncident(open)
	}
}

// findCoveringIncident returns the open incident for which added is no news, or nil.
func (s *State) findCoveringIncident(tracked *Cluster, added breach) *Record {
	var covering *Record
	if added.Cause == string(ledger.CauseAdoption) {
		covering = tracked.findOpen(func(open *Record) bool {
			return open.Cause == added.Cause && added.UpdatedAt.Sub(open.UpdatedAt) < adoptionWindow
		})
	}
	for open := range tracked.byScope.find(added.scope) {
		if s.coversBreach(open, added) && (covering == nil || compareAge(open, covering) > 0) {
			covering = open
		}
	}
	// One action pages at most once for a rule.
	if sibling := s.recordsByID[added.ID]; covering == nil && sibling != nil && sibling.Resolution == "" {
		return sibling
	}
	return cmp.Or(covering, added.sibling)
}

func compareAge(a, b *Record) int {
	return cmp.Or(a.OpenedAt.Compare(b.OpenedAt), cmp.Compare(a.ID, b.ID))
}

// coversBreach reports whether open has paged for the scope and the victims of added. A summary covers no alert,
// because that is a new act, and a subject that cleared long ago is not covered by the others that still stand.
func (s *State) coversBreach(open *Record, added breach) bool {
	if open.Timer != nil || open.Cause != "" && added.Cause == "" || !open.isAsSevereAs(added.Record) || added.Members[0].getScope().subject == (api.Subject{}) {
		return false
	}
	for _, slot := range open.members.findByScope(added.scope) {
		if slot.isActive || open.RestoredAt.IsZero() && s.Time.Sub(slot.getEndedAt()) < s.Settings.Incidents.GetResolveAfter() {
			return !slices.ContainsFunc(added.victims, func(tenant string) bool { return !open.hasTenant(tenant) })
		}
	}
	return false
}

// assignStorm returns the open storm that added must join. If added must open one, it marks added and returns nil.
func (s *State) assignStorm(tracked *Cluster, added *Record) *Record {
	if len(tracked.Open) >= reservedIncidentCount && s.openCount >= maxOpenIncidents {
		added.Actor = ""
		added.Storm = true
	}
	var storm *Record
	var count int
	for _, open := range tracked.byOrigin[added.getOrigin()] {
		switch {
		case !open.isAsSevereAs(added):
		case open.Storm:
			storm = open
		default:
			count++
		}
	}
	added.Storm = added.Storm || count >= stormThreshold
	if !added.Storm {
		return nil
	}
	return storm
}

// makeIDUnique precedes the opening of a record. A deleted cluster can reuse its versions, and a closed incident's alert
// can have a delayed subject left.
func (s *State) makeIDUnique(opened *Record) {
	for baseID, suffix := opened.ID, s.Time.Unix(); s.recordsByID[opened.ID] != nil; suffix++ {
		opened.ID = fmt.Sprintf("%s:%d", baseID, suffix)
	}
}

// openIncident makes opened an open incident, which is announced unless it is muted.
func (s *State) openIncident(tracked *Cluster, opened *Record) {
	s.makeIDUnique(opened)
	opened.Timer = nil
	opened.OpenedAt = s.Time
	opened.UpdatedAt = s.Time
	opened.Muted = s.isMuted(opened, s.Time)
	if !opened.Storm && len(opened.Tenants) <= maxLabelTenants {
		opened.TenantLabel = strings.Join(opened.Tenants, ",")
	}
	opened.OmitsEpochLabel = s.hasFeature(feature.ClusterLabelWithoutEpoch) && opened.Cluster != opened.getClusterName()
	s.assignTimedKey(opened)
	s.renewKey(opened)
	s.insertIncident(tracked, opened)
}

func (s *State) insertIncident(tracked *Cluster, opened *Record) {
	tracked.addOpen(opened, s.names)
	s.openCount++
	s.recordsByID[opened.ID] = opened
	s.indexPage(opened)
	// Any other incident that has moved here has paged by itself.
	isNews := opened.Generation == 0 || opened.WasGrouped
	if opened.WasGrouped = false; !opened.Muted {
		if isNews {
			s.assignGroup(opened)
		}
		opened.OpenedEvent = s.allocateEvent(opened)
	}
	opened.formerGroup = ""
}

// announceIncident sends the opening of an incident that was muted, or that came from a backup.
func (s *State) announceIncident(open *Record) {
	if !open.RestoredAt.IsZero() {
		open.RestoredAt = time.Time{}
		open.AnnouncedAt = s.Time
		open.Deliveries = cloneValues(open.Deliveries, func(known Delivery) Delivery { return Delivery{Labels: known.Labels} })
	}
	s.renewKey(open)
	s.forgetEvents(open)
	if open.Muted {
		if !open.RecurredAt.IsZero() {
			open.AnnouncedAt = s.Time
		}
		s.assignGroup(open)
	} else if group := s.recordsByID[open.Group]; group != nil && !group.RestoredAt.IsZero() {
		s.prepareChange("")
		s.announceIncident(group)
	}
	open.Muted = false
	open.OpenedEvent = s.allocateEvent(open)
}

func (s *State) resolveIncident(tracked *Cluster, open *Record, resolution api.Resolution) {
	tracked.removeOpen(open)
	s.openCount--
	s.unindexPage(open)
	open.Incident = open.describe()
	open.addMemberNodes(open.members.rankMembers()[min(len(open.members.slots), maxListedSubjects):])
	open.members, open.tenantSet = memberList{}, nil
	open.Resolution = resolution
	if !open.RestoredAt.IsZero() {
		s.renewKey(open) // One predecessor may have resolved it, and another have announced it again.
	}
	// Alertmanager refuses an alert that ends before it starts, which a clock jump could cause.
	open.ResolvedAt = slices.MaxFunc([]time.Time{s.Time, open.OpenedAt}, time.Time.Compare)
	if !open.Muted {
		open.ResolvedEvent = s.allocateEvent(open)
		for _, cursor := range s.Cursors {
			if !cursor.CountsAlerts && cursor.IsAccepted(open.OpenedEvent) {
				s.withdrawPagedOpening(open, cursor)
			}
		}
	}
	s.Resolved = append(s.Resolved, open)
	s.resolvedBytes += open.measureBytes()
	if open.Group != "" {
		s.removeGroupMember(open)
	}
}

// resolveCluster resolves every incident of the cluster, and stops its timers.
func (s *State) resolveCluster(tracked *Cluster, resolution api.Resolution) {
	tracked.ClosedUnchecked, tracked.UncheckedAtClosure = "", nil
	tracked.removeDelayed(func(*Record) bool { return true })
	for _, open := range slices.Clone(tracked.Open) {
		s.resolveIncident(tracked, open, resolution)
	}
}

// isMuted reports whether maintenance windows and silences cover every subject of record at a time.
func (s *State) isMuted(record *Record, at time.Time) bool {
	if s.Settings.IsMuted(record.Cluster, record.Rule, at) {
		return true
	}
	coversEverySubject := func(silence api.Silence) bool {
		return at.Before(silence.End) && silence.Tenant == "" && record.matchesSubject(&silence.IncidentFilter, &api.IncidentSubject{}) &&
			isInSilenceScope(&silence, record.Cluster)
	}
	return slices.ContainsFunc(s.Silences, coversEverySubject) || !record.hasMember(func(member Member) bool {
		isSilenced := slices.ContainsFunc(s.Silences, func(silence api.Silence) bool {
			hasTenant := silence.Tenant == "" || member.Tenants == nil || slices.Contains(member.Tenants, silence.Tenant)
			return at.Before(silence.End) && hasTenant && record.matchesSubject(&silence.IncidentFilter, &member.IncidentSubject) &&
				isInSilenceScope(&silence, record.Cluster)
		})
		return !isSilenced && !s.Settings.IsMuted(record.Cluster, member.Rule, at)
	})
}

func (s *State) isRetired(cluster string) bool {
	name, _ := action.SplitEpoch(cluster)
	return slices.Contains(s.Settings.RetiredClusters, name)
}
