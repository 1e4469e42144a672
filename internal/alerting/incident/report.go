package incident

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// safeActionDelay lets the next actions end a critical condition that began without a violation, as when a source
// states existing use before the rest of a change, or when the stale pods of a replaced node are deleted.
const safeActionDelay = time.Minute

// report is an alert, or an activation in the form of an alert without an ID.
type report struct {
	*api.Alert
	// cause is set if no action is blamed for the conditions. The critical ones then page as one summary.
	cause ledger.Cause
	// start is set only in the report of a result.
	start instant
}

func newAlertReport(alert *api.Alert) report {
	if alert.FirstSnapshot {
		return report{Alert: alert, cause: causeAttachment}
	}
	return report{Alert: alert}
}

func newActivationReport(epoch string, activation *ledger.Activation) report {
	return report{Alert: &api.Alert{
		Cluster: epoch, Version: activation.Version, Time: activation.Time, Severity: activation.Severity,
		Evidence: activation.Evidence, OmittedEvidence: activation.OmittedEvidence, Tenants: activation.Tenants,
		HasCompleteLists: activation.HasCompleteLists,
	}, cause: activation.Cause}
}

// listBreaches returns one breach for each scope of reported that pages.
func (s *State) listBreaches(reported report) (breaches []breach) {
	// Otherwise each breach has all tenants of the alert.
	hasOwnTenants := s.hasFeature(feature.BreachTenants) && !hasOneScope(reported.Alert)
	addMember := func(violated api.Rule, member Member, memberScope scope, victims []string, nodes api.NodeList) *Record {
		member.setActive(member.Condition != "", s.Time)
		key := memberScope.hash()
		index := slices.IndexFunc(breaches, func(other breach) bool { return other.scope == key })
		if index < 0 {
			index = len(breaches)
			breaches = append(breaches, s.newBreach(reported, violated))
			if breaches[index].scope = key; !hasOwnTenants {
				breaches[index].AddTenants(reported.Tenants)
			}
			if member.Subject == (api.Subject{}) { // Its own scope can differ from the guessed one.
				breaches[index].scope = new(member.getScope()).hash()
			}
			if index == 0 {
				breaches[index].Members = make([]Member, 0, min(len(reported.Evidence), maxListedSubjects))
			}
		}
		if violated == member.Rule && reported.cause != "" {
			// The breach may have the longer delay of a warning.
			breaches[index].delay = s.newBreach(reported, violated).delay
		}
		breaches[index].Members = append(breaches[index].Members, member)
		if breaches[index].victims == nil {
			breaches[index].victims = slices.Clip(victims)
		} else if !slices.Equal(breaches[index].victims, victims) {
			breaches[index].victims = append(breaches[index].victims, victims...)
		}
		breaches[index].AddTenants(victims)
		breaches[index].addNodes(nodes...)
		return breaches[index].Record
	}
	var unattributed []string
	if hasOwnTenants {
		unattributed = rules.ListUnattributedTenants(reported.Alert)
	}
	for index := range reported.Evidence {
		if evidence := &reported.Evidence[index]; s.isPaged(reported, evidence.Rule) {
			member := Member{alert: reported.Alert, evidence: evidence, IncidentSubject: api.IncidentSubject{
				Rule: s.selectPagedRule(reported, evidence.Rule), Subject: evidence.Subject, Node: evidence.Node,
				Condition: evidence.Condition, Summary: display.Escape(evidence.Summary),
			}}
			member.setTenants(listSubjectTenants(reported.Alert, evidence))
			if !hasOwnTenants {
				addMember(evidence.Rule, member, member.getScope(), listVictims(evidence), evidence.Nodes)
				continue
			}
			record := addMember(evidence.Rule, member, member.getScope(), listNamedVictims(evidence), evidence.Nodes)
			if record.AddTenants(evidence.Tenants); len(unattributed) > 0 { // The alert was raised before the activation of the gate.
				record.AddTenants(rules.ListRuleTenants(reported.Alert, evidence.Rule))
			}
		}
	}
	for _, omitted := range reported.OmittedEvidence {
		if s.isPaged(reported, omitted.Rule) {
			summary := fmt.Sprintf("%s of %s", english.Plural(omitted.Count, "further subject", ""), omitted.Rule)
			member := Member{IncidentSubject: api.IncidentSubject{Rule: s.selectPagedRule(reported, omitted.Rule), Condition: omitted.Condition, Summary: summary}}
			member.SubjectCount = omitted.Count
			member.setTenants(listSubjectTenants(reported.Alert, &api.Evidence{}))
			if hasOneScope(reported.Alert) {
				member.Node = cmp.Or(reported.Evidence[0].Node, reported.Evidence[0].Subject.Node)
			}
			if record := addMember(omitted.Rule, member, guessOmittedScope(reported, member.Rule, breaches), nil, omitted.Nodes); hasOwnTenants {
				record.AddTenants(reported.ListOmittedTenants(&omitted))
			}
		}
	}
	return breaches
}

func listVictims(evidence *api.Evidence) []string {
	if evidence.Subject.Tenant == "" {
		return evidence.Tenants
	}
	return append(slices.Clip(evidence.Tenants), evidence.Subject.Tenant)
}

// listNamedVictims is listVictims without the small holders of a counter, so that each new one does not page again.
func listNamedVictims(evidence *api.Evidence) []string {
	if evidence.Counter == nil || evidence.HolderCount <= len(evidence.Holders) {
		return listVictims(evidence)
	}
	named := api.Evidence{Subject: evidence.Subject}
	for index := range evidence.Holders {
		if tenant := evidence.Holders[index].Tenant; tenant != "" {
			named.Tenants = append(named.Tenants, tenant)
		}
	}
	return listVictims(&named)
}

// listSubjectTenants returns the tenants of alert that belong to evidence, and not only to its other subjects.
func listSubjectTenants(alert *api.Alert, evidence *api.Evidence) []string {
	victims := listVictims(evidence)
	if len(alert.Tenants) > len(victims) && (len(alert.Tenants) == 1 || hasOneScope(alert)) {
		return alert.Tenants
	}
	return victims
}

// hasOneScope reports whether all subjects of alert are certain to be one breach, as the counters of a binding's node are.
func hasOneScope(alert *api.Alert) bool {
	return rules.IsOneBreach(alert.Evidence) && (len(alert.OmittedEvidence) == 0 || alert.Kind == action.KindBind.String())
}

// setTenants keeps no long list, which each of a storm's members would repeat.
func (m *Member) setTenants(tenants []string) {
	if len(tenants) <= maxLabelTenants {
		m.Tenants = tenants
		if tenants == nil {
			m.Tenants = []string{}
		}
	}
}

// guessOmittedScope returns the scope of the listed subjects of rule if they share one, as the many counters of a
// partitioned GPU do. Otherwise it returns one that no incident covers, so that the omitted subjects page.
func guessOmittedScope(reported report, rule api.Rule, breaches []breach) scope {
	listed := slices.DeleteFunc(slices.Clone(breaches), func(other breach) bool { return other.Members[0].Rule != rule })
	if len(listed) == 1 && reported.Kind != action.KindSnapshot.String() {
		return listed[0].Members[0].getScope()
	}
	return scope{rule: rule}
}

func (s *State) isPaged(reported report, rule api.Rule) bool {
	return s.Settings.IsPaged(reported.Cluster, rule) && (reported.cause == "" || s.getSeverity(reported, rule) == api.SeverityCritical)
}

// selectPagedRule returns name, or for a warning that no action is blamed for, the rule of its finding if that pages as critical.
func (s *State) selectPagedRule(reported report, name api.Rule) api.Rule {
	if rule := rules.Find(name); reported.cause != "" && rule != nil && rule.ConditionRule != nil && rule.Parent != "" &&
		getRuleSeverity(s.Settings, name, reported.Severity) != api.SeverityCritical && pagesStandingFindings(s.Settings, reported.Cluster, rule.Parent) {
		return rule.Parent
	}
	return name
}

func (s *State) getSeverity(reported report, name api.Rule) api.Severity {
	return getRuleSeverity(s.Settings, s.selectPagedRule(reported, name), reported.Severity)
}

// getRuleSeverity returns defaultSeverity only for a rule that is neither built in nor has a severity in settings.
func getRuleSeverity(settings *config.Config, name api.Rule, defaultSeverity api.Severity) api.Severity {
	if rule := rules.Find(name); rule != nil {
		defaultSeverity = rule.Severity
	}
	return cmp.Or(settings.GetSeverity(name), defaultSeverity)
}

// newBreach returns a breach of name that has no members yet.
func (s *State) newBreach(reported report, name api.Rule) breach {
	severity := s.getSeverity(reported, name)
	record := &Record{Cause: string(reported.cause), MayBeResent: s.mayBeResent(reported.Alert), Incident: api.Incident{
		Cluster: reported.Cluster, Rule: name, Actor: reported.Actor, Severity: severity,
		FirstAlertID: reported.ID, LastAlertID: reported.ID, UpdatedAt: s.Time,
	}}
	record.HasCompleteLists = s.hasFeature(feature.CompleteLists) && !reported.MayOmitNodes()
	if reported.ID != "" {
		record.AlertCount = 1
	}
	if reported.cause != "" {
		record.Rule = api.IncidentExistingConditions
		record.Actor = ""
	}
	record.ID = action.FormatID(reported.Cluster, reported.Version) + ":" + string(record.Rule)
	if reported.cause == ledger.CauseConfiguration || reported.cause == ledger.CauseExceptionExpired {
		// These take no version, so an idle cluster can have several at one.
		record.ID += fmt.Sprintf(":%d", s.Time.Unix())
	}
	rule := cmp.Or(rules.Find(name), &rules.Rule{})
	delay := rule.GetPageAfter(getRuleSeverity(s.Settings, name, reported.Severity))
	if reported.cause == ledger.CauseAction && !rule.PagesWhenSafe || reported.cause == ledger.CauseUncertainty {
		delay = safeActionDelay
	}
	return breach{Record: record, delay: delay, start: instant{s.Time, reported.Time, reported.start.Earliest}}
}
