package scope

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// SelectAlert returns the evidence of alert that involves a covered tenant, or all of it if one has committed the action.
func (s *Scope) SelectAlert(alert api.Alert) (api.Alert, bool) {
	if !s.HasTenants() {
		return alert, s.CoversCluster(alert.Cluster)
	}
	selected := api.Alert{
		Seq: alert.Seq, Generation: alert.Generation, ID: alert.ID, Cluster: alert.Cluster, Version: alert.Version, Severity: alert.Severity,
		Time: alert.Time, RaisedAt: alert.RaisedAt, Kind: alert.Kind, FirstSnapshot: alert.FirstSnapshot, FirstRaisedIn: alert.FirstRaisedIn,
		HasCompleteLists: alert.HasCompleteLists,
	}
	if s.CoversTenant(alert.Tenant) {
		selected.Tenant = alert.Tenant
	}
	alert.Tenants = s.addOmittedTenants(&alert, alert.Tenants)
	tenants := append(slices.Clone(alert.Tenants), alert.Tenant)
	for _, evidence := range alert.Evidence {
		evidence.Tenants = s.addOmittedTenants(&alert, evidence.Tenants)
		if reduced := s.reduceEvidence(evidence, alert.Tenant); len(reduced.Tenants) > 0 || selected.Tenant != "" {
			selected.Evidence, tenants = append(selected.Evidence, reduced), append(tenants, reduced.Tenants...)
		}
	}
	for _, omitted := range alert.OmittedEvidence {
		reduced := s.reduceEvidence(api.Evidence{Rule: omitted.Rule, Tenants: s.addOmittedTenants(&alert, omitted.Tenants)}, "")
		if _, hasOthers := s.selectTenants(omitted.Tenants); !hasOthers {
			reduced.Nodes = omitted.Nodes
		}
		isListed := slices.ContainsFunc(selected.Evidence, func(listed api.Evidence) bool { return listed.Rule == omitted.Rule })
		if len(reduced.Tenants) > 0 && (!isListed || len(reduced.Nodes) > 0) {
			selected.Evidence = append(selected.Evidence, reduced)
		}
	}
	if selected.Tenants, _ = s.selectTenants(tenants); len(selected.Tenants) == 0 || !s.CoversCluster(alert.Cluster) {
		return api.Alert{}, false
	}
	if len(selected.Evidence) == 0 {
		selected.Evidence = s.inferEvidence(&alert)
	}
	for _, evidence := range selected.Evidence {
		selected.Rules, selected.Summary = append(selected.Rules, evidence.Rule), cmp.Or(selected.Summary, evidence.Summary)
	}
	slices.Sort(selected.Rules)
	selected.Rules, selected.OmittedEvidenceCount = slices.Compact(selected.Rules), alert.OmittedEvidenceCount
	return selected, true
}

// addOmittedTenants returns listed, a list of alert, plus the covered tenants that it may omit, which must not read its record as absent.
func (s *Scope) addOmittedTenants(alert *api.Alert, listed []string) []string {
	if alert.HasCompleteLists || len(listed) < api.MaxAlertTenants {
		return listed
	}
	return slices.Concat(listed, selectItems(s.Tenants, func(own string) (string, bool) { return own, api.MayOmitTenant(listed, own) }))
}

// inferEvidence is for a covered tenant that only alert.Tenants names, as one that is not among the largest holders of the only breach.
func (s *Scope) inferEvidence(alert *api.Alert) (inferred []api.Evidence) {
	incomplete, omitted := rules.SelectIncompleteEvidence(alert)
	if rules.IsOneBreach(incomplete) && len(omitted) == 0 && (alert.OmittedEvidenceCount == 0 || len(alert.OmittedEvidence) > 0) {
		for _, evidence := range incomplete {
			evidence.Tenants = slices.Concat(evidence.Tenants, alert.Tenants)
			inferred = append(inferred, s.reduceEvidence(evidence, alert.Tenant))
		}
		return inferred
	}
	names := slices.DeleteFunc(slices.Clone(alert.Rules), func(rule api.Rule) bool {
		return !slices.ContainsFunc(incomplete, func(item api.Evidence) bool { return item.Rule == rule }) &&
			!slices.ContainsFunc(omitted, func(item api.OmittedEvidence) bool { return item.Rule == rule })
	})
	if len(names) == 0 {
		names = alert.Rules
	}
	if len(names) > 1 { // Some of them may concern only other tenants.
		names = reduceNames(names, reduceRule)
	}
	for _, rule := range names {
		inferred = append(inferred, s.reduceEvidence(api.Evidence{Rule: rule, Tenants: alert.Tenants}, ""))
	}
	return inferred
}

func (s *Scope) selectFleetAlert(line api.FleetAlert) (api.FleetAlert, bool) {
	if line.Alert == nil {
		return line, true
	}
	alert, isVisible := s.SelectAlert(*line.Alert)
	return api.FleetAlert{Cell: line.Cell, Cursor: line.Cursor, Alert: &alert}, isVisible
}

// SelectFinding accepts a finding that involves a covered tenant, and one that stands for a stopped ledger.
func (s *Scope) SelectFinding(finding api.Finding) (api.Finding, bool) {
	if !s.HasTenants() || finding.Rule == api.IncidentLedgerStopped {
		return finding, s.CoversCluster(finding.Cluster)
	}
	selected := api.Finding{
		Cluster: finding.Cluster, Version: finding.Version, Severity: finding.Severity, Excepted: finding.Excepted,
		Evidence: s.reduceEvidence(finding.Evidence, ""),
	}
	return selected, len(selected.Tenants) > 0 && s.CoversCluster(finding.Cluster)
}

// SelectCounters returns the counters that a covered tenant owns or charges.
func (s *Scope) SelectCounters(counters []api.Evidence) []api.Evidence {
	if !s.HasTenants() {
		return counters
	}
	return selectItems(counters, func(counter api.Evidence) (api.Evidence, bool) {
		reduced := s.reduceEvidence(counter, "")
		return reduced, len(reduced.Tenants) > 0
	})
}

// reduceEvidence returns evidence without other tenants. Its Tenants is empty if it involves no covered one.
// actingTenant is that of the action, or empty.
func (s *Scope) reduceEvidence(evidence api.Evidence, actingTenant string) api.Evidence {
	reduced := api.Evidence{Rule: evidence.Rule, Condition: evidence.Condition, Counter: evidence.Counter, HolderCount: evidence.HolderCount}
	tenants := append(slices.Clone(evidence.Tenants), evidence.Subject.Tenant)
	for _, holder := range evidence.Holders {
		if tenants = append(tenants, holder.Tenant); s.CoversTenant(holder.Tenant) {
			reduced.Holders = append(reduced.Holders, holder)
		}
	}
	var hasOthers bool
	reduced.Tenants, hasOthers = s.selectTenants(tenants)
	isExclusive := len(reduced.Tenants) > 0 && !hasOthers && (actingTenant == "" || s.CoversTenant(actingTenant))
	reduced.Subject = s.reduceSubject(evidence.Subject, isExclusive)
	if reduced.Subject == evidence.Subject || len(reduced.Tenants) > 0 {
		reduced.Node, reduced.Nodes = evidence.Node, evidence.Nodes
	}
	if reduced.Subject != evidence.Subject && rules.Find(evidence.Rule) != nil {
		reduced.Condition = rules.NewConditionKey(evidence.Rule, evidence.Subject) // A reader can no longer derive it.
	}
	reduced.Summary = describeSubject(evidence.Rule, reduced.Subject)
	if usage := evidence.Counter; usage != nil {
		if used, isInteger := new(big.Int).SetString(usage.Used.String(), 10); isInteger {
			reduced.Summary += fmt.Sprintf(": %s of %s", action.FormatAmount(used, usage.Unit), action.FormatAmount(big.NewInt(usage.Limit), usage.Unit))
		}
	}
	if evidence.Uncertainty != nil {
		reduced.Uncertainty = &api.Uncertainty{Reason: evidence.Uncertainty.Reason, IfViolated: "the rule is violated", IfSafe: "the input is misleading"}
	}
	return reduced
}

// reduceSubject keeps the names of hardware and of a covered tenant's objects. It keeps those of other objects, which
// have no stated owner, only if isExclusive says that no other tenant is involved.
func (s *Scope) reduceSubject(subject api.Subject, isExclusive bool) api.Subject {
	switch {
	case subject.Tenant != "" && !s.CoversTenant(subject.Tenant):
		return api.Subject{Node: subject.GetNode()}
	case isExclusive:
		return subject
	case subject.Tenant != "":
		if subject.Pod != "" {
			subject.Claim = "" // A pod can list the claim of another tenant.
		}
		return subject
	}
	reduced := api.Subject{Node: subject.GetNode(), Pool: subject.Pool, Device: subject.Device, Family: subject.Family, Resource: subject.Resource}
	if subject.Family == "" { // A named counter can be a queue, a volume or an address of another tenant.
		reduced.Counter = subject.Counter
	}
	return reduced
}

// describeSubject returns text such as "node-overcommit at node n7, counter cpu".
func describeSubject(rule api.Rule, subject api.Subject) string {
	var parts []string
	for _, field := range [][2]string{
		{"tenant", subject.Tenant}, {"namespace", subject.Namespace}, {"workload", subject.Workload}, {"pod", subject.Pod}, {"claim", subject.Claim},
		{"policy", subject.Policy}, {"role binding", subject.RoleBinding}, {"node", subject.Node}, {"pool", subject.Pool}, {"device", subject.Device},
		{"family", subject.Family}, {"counter", subject.Counter}, {"resource", subject.Resource},
	} {
		if field[1] != "" {
			parts = append(parts, field[0]+" "+field[1])
		}
	}
	text := cmp.Or(strings.Join(parts, ", "), "a subject that is not shown")
	if rule == "" {
		return text
	}
	return string(rule) + " at " + text
}
