// Package response helps an operator after a page: it plans the evictions that clear an incident, and reports on the
// incident afterwards. Both evaluate a private copy of the cluster's ledger, so they cost the cell only an export.
package response

import (
	"fmt"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// scope is a rule with the fields of a subject that distinguish its incidents. All counters of a node have one scope.
type scope struct {
	rule    api.Rule
	subject api.Subject
}

// scopeSet has the scopes of the subjects that an incident lists.
type scopeSet map[scope]bool

func newScope(name api.Rule, subject api.Subject) (scope, bool) {
	rule := rules.Find(name)
	if rule == nil {
		return scope{}, false
	}
	rule = rule.GetConditionRule(&subject)
	return scope{rule.Name, rule.GetIncidentSubject(subject)}, true
}

func newScopeSet(incident *api.Incident) scopeSet {
	scopes := scopeSet{}
	for _, listed := range incident.Subjects {
		if added, isLedgerRule := newScope(listed.Rule, listed.Subject); isLedgerRule {
			scopes[added] = true
		}
	}
	return scopes
}

func (s scopeSet) contains(evidence *api.Evidence) bool {
	key, isLedgerRule := newScope(evidence.Rule, evidence.Subject)
	return isLedgerRule && s[key]
}

// getConditionKey returns the key of the subject's own condition. Evidence.Condition can be that of a whole rule instead.
func getConditionKey(evidence *api.Evidence) api.ConditionKey {
	return rules.NewConditionKey(evidence.Rule, evidence.Subject)
}

func formatHolder(holder api.Holder) string {
	if holder.Holder != "" {
		return rules.FormatHolder(holder)
	}
	return rules.FormatObject(holder)
}

// CheckCluster returns an error unless incident is about one cluster.
func CheckCluster(incident *api.Incident) error {
	switch {
	case len(incident.Clusters) > 0:
		return fmt.Errorf("%s is a group: pass one of its members, which \"plimsoll incidents --resolved\" lists", incident.ID)
	case incident.Cluster == "":
		return fmt.Errorf("%s is about no single cluster: \"plimsoll explain\" says what to do", incident.ID)
	}
	return nil
}

// getAlertVersion returns the version of the alert id if it is of epoch, or else 0.
func getAlertVersion(id, epoch string) int64 {
	if cluster, version, err := action.ParseID(id); err == nil && cluster == epoch {
		return version
	}
	return 0
}
