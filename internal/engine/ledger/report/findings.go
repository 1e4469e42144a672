package report

import (
	"encoding/base64"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Query asks the stages for the view of an active condition.
type Query struct {
	Rule *rules.Rule
	// Subject may have a stale tenant, unless the tenant is what identifies it.
	Subject api.Subject
	// VisitListing, if it is set, asks instead for the subject of each pod that lists the claim of a release-in-use.
	VisitListing func(api.Subject)
	// Answer adds the subject to onsets, or sets evidence if onsets is nil.
	onsets      *summary
	uncertainty rules.Uncertainty
	evidence    api.Evidence
	// listsAllHolders lifts the bound on the holders of a rules.ChargedView.
	listsAllHolders bool
}

// Finder offers a query to each stage, until one has called Answer with success. It runs between batches.
type Finder func(*Query) (isAnswered bool)

// Answer describes view if it is in the condition that query asks for, and reports whether it is.
func Answer[V rules.View](query *Query, checks rules.Checks[V], view V) bool {
	check := checks.FindCondition(query.Rule)
	if check == nil || !check.Holds(view) {
		return false
	}
	subject, evidence := getSubject(query.Rule, view), &query.evidence
	if query.onsets == nil {
		query.evidence = newEvidence(query.Rule, subject)
		appendNodes(nil, query.Rule, view, evidence)
	} else {
		evidence = query.onsets.addSubject(subject, view)
	}
	if evidence != nil {
		check.Describe(view, evidence)
		if query.onsets == nil {
			evidence.Tenants = sortTenants(view.AppendTenants(evidence.Tenants)) // A finding has no other list of tenants.
		}
		if query.listsAllHolders {
			if charged, isCharged := any(view).(rules.ChargedView); isCharged {
				evidence.Holders = charged.ListHolders()
			}
		}
		evidence.Uncertainty = query.uncertainty.Describe()
		finishCondition(evidence)
	}
	return true
}

// FindingQuery selects a page of findings.
type FindingQuery struct {
	// Rule, unless it is empty, selects the findings of one rule.
	Rule api.Rule
	// After is empty, or the cursor that came with the previous page. Any other text selects the first page.
	After string
	// Limit bounds the length of the page. 0 means no limit.
	Limit int
}

// FindingCount is the number of findings of one rule.
type FindingCount = api.FindingCount

// selectFindings returns the number of a rule's conditions that are findings, and the lowest status that those have.
// Whatever rule is off, a condition that another rule has reported is a finding.
func (t *Tracker) selectFindings(rule *rules.Rule) (count int, minStatus status) {
	conditions, settings := &t.byRule[rule.GetIndex()], t.context.Settings
	isOn := func(name api.Rule) bool { return !settings.IsOff(rules.Find(name)) }
	switch {
	case conditions.count() == 0 || settings.IsUncovered(rule) || !rule.HasFindings() && slices.ContainsFunc(rule.FindingRules, isOn):
		return 0, silent
	case settings.IsOff(rule) || !rule.HasFindings():
		return conditions.countAnnounced(), announced
	default:
		return conditions.count(), silent
	}
}

// ListFindings returns a page of findings, sorted by rule and subject, and the cursor of the next page if there is one.
func (t *Tracker) ListFindings(query FindingQuery, header Header) (findings []api.Finding, next string) {
	lastRule, lastSubject := parseCursor(query.After)
	var last store.Handle
	for _, rule := range t.context.Rules.List() {
		count, minStatus := t.selectFindings(rule)
		if next != "" || rule.Name < lastRule || query.Rule != "" && query.Rule != rule.Name || count == 0 {
			continue
		}
		t.pivot = ""
		if rule.Name == lastRule {
			t.pivot = lastSubject + "\x00"
		}
		t.sortConditions(&t.byRule[rule.GetIndex()]).AscendGreaterOrEqual(0, func(handle store.Handle) bool {
			if t.getCondition(handle).status < minStatus {
				return true
			}
			if query.Limit > 0 && len(findings) == query.Limit {
				next = t.formatCursor(last)
				return false
			}
			findings = append(findings, t.buildFinding(handle, header, false))
			last = handle
			return true
		})
	}
	return findings, next
}

func (t *Tracker) formatCursor(handle store.Handle) string {
	return string(t.getRule(t.getCondition(handle).rule).Name) + "." + base64.RawURLEncoding.EncodeToString([]byte(t.getEncodedSubject(handle)))
}

func parseCursor(cursor string) (rule api.Rule, encodedSubject string) {
	name, text, _ := strings.Cut(cursor, ".")
	subject, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || rules.Find(api.Rule(name)) == nil {
		return "", ""
	}
	return api.Rule(name), string(subject)
}

// GetFinding returns the finding of an active condition, even if its rule has a coverage gap or no findings of its own.
func (t *Tracker) GetFinding(key api.ConditionKey, header Header) (api.Finding, bool) {
	id, _ := rules.ParseConditionKey(key)
	if handle := t.find(id); handle != 0 && t.IsActive(key) {
		return t.buildFinding(handle, header, false), true
	}
	return api.Finding{}, false
}

// InspectCondition returns the finding of the condition with key, reported or not, with all holders of a counter.
func (t *Tracker) InspectCondition(key api.ConditionKey, header Header) (api.Finding, bool) {
	id, _ := rules.ParseConditionKey(key)
	if handle := t.find(id); handle != 0 {
		return t.buildFinding(handle, header, true), true
	}
	return api.Finding{}, false
}

func (t *Tracker) buildFinding(handle store.Handle, header Header, listsAllHolders bool) api.Finding {
	stored := t.getCondition(handle)
	query := Query{Rule: t.getRule(stored.rule), Subject: decodeSubject(t.getEncodedSubject(handle)), listsAllHolders: listsAllHolders}
	if stored.recordCount == 0 && t.context.Settings.IsUncovered(query.Rule) {
		query.evidence = newEvidence(query.Rule, query.Subject)
		query.evidence.Summary = "a coverage gap hides whether this condition has ended"
	} else if !t.finder(&query) {
		invariants.Assert(!invariants.Enabled, "no stage has the subject of an active condition")
		query.evidence = newEvidence(query.Rule, query.Subject)
	}
	query.evidence.Condition = t.getID(handle).FormatKey()
	if stored.status == announced {
		query.evidence.Condition = getGroupID(query.Rule).FormatKey()
	}
	query.evidence.Uncertainty = stored.uncertainty.Describe()
	detached := []api.Evidence{query.evidence}
	DetachEvidence(detached, nil)
	return api.Finding{
		Cluster: header.Cluster, Version: header.Version, Severity: t.context.Settings.GetSeverity(query.Rule),
		Excepted: stored.isExcepted || stored.status == suppressed && !stored.isOverridden && t.context.Settings.IsEvaluated(query.Rule), Evidence: detached[0],
	}
}

// IndexExceededQuotaTenants returns the tenants whose put_quota has a reported excess.
func (t *Tracker) IndexExceededQuotaTenants() (tenants map[string]bool) {
	for _, handle := range t.listHandles(getRuleIndex(rules.Find(api.RuleQuotaExceeded))) {
		if subject := decodeSubject(t.getEncodedSubject(handle)); subject.Family == "" && t.getCondition(handle).status >= announced {
			store.Put(&tenants, strings.Clone(subject.Tenant), true)
		}
	}
	return tenants
}
