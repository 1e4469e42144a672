package response

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// maxUnalertedCharges bounds the charges of one counter whose alerts are requested in vain.
const maxUnalertedCharges = 256

// role is that of a pod in a plan. A pod with several has the highest.
type role uint8

const (
	roleVictim role = iota
	// roleUnknown is for a pod that is the offender in one of the orders that fit the ledger and the alerts.
	roleUnknown
	roleOffender
)

// History is what a plan reads of the past of its cluster. The version of a charge is that of the last action that
// changed its holder, such as a resize of another resource. So only the alert of that action proves that the charge did not fit.
type History struct {
	// Epochs has the status of the cluster's epochs, in any order.
	Epochs []api.ClusterStatus
	// FindAlert returns nil if the action has no alert, or it has expired.
	FindAlert func(id string) (*api.Alert, error)
}

// alertLookup finds the alerts of charges by their versions in ledger.InspectCondition.
type alertLookup struct {
	History
	// epoch is that of the ledger.
	epoch  string
	alerts map[string]*api.Alert
	err    error
}

// formatID returns "" for a version of an epoch that the cell no longer lists.
func (l *alertLookup) formatID(version int64) string {
	epoch := l.epoch
	for _, earlier := range slices.SortedFunc(slices.Values(l.Epochs), func(a, b api.ClusterStatus) int { return cluster.CompareEpochs(b.Cluster, a.Cluster) }) {
		if version <= 0 && cluster.CompareEpochs(earlier.Cluster, epoch) < 0 {
			epoch, version = earlier.Cluster, version+earlier.CheckedVersion
		}
	}
	if version <= 0 {
		return ""
	}
	return action.FormatID(epoch, version)
}

func (l *alertLookup) findAlert(id string) *api.Alert {
	alert, isKnown := l.alerts[id]
	if !isKnown && id != "" && l.err == nil {
		alert, l.err = l.FindAlert(id)
		l.alerts[id] = alert
	}
	return alert
}

// hasAlerted reports whether the action at version raised an alert for the condition of finding.
func (l *alertLookup) hasAlerted(finding *api.Finding, version int64) bool {
	alert := l.findAlert(l.formatID(version))
	return alert != nil && (findEvidenceIndex(alert, finding) >= 0 || omitsRule(alert, finding))
}

// listsCharge reports whether the alert at version, for which hasAlerted is true, shows that held existed then.
func (l *alertLookup) listsCharge(finding *api.Finding, version int64, held *charge) bool {
	alert := l.findAlert(l.formatID(version))
	index := findEvidenceIndex(alert, finding)
	return index >= 0 && slices.ContainsFunc(alert.Evidence[index].Holders, func(listed api.Holder) bool {
		return listed.Pod == held.holder.Pod && listed.Claim == held.holder.Claim && listed.Holder == held.holder.Holder && listed.Charge >= held.amount
	})
}

func findEvidenceIndex(alert *api.Alert, finding *api.Finding) int {
	return slices.IndexFunc(alert.Evidence, func(listed api.Evidence) bool {
		return rules.Find(listed.Rule) != nil && getConditionKey(&listed) == getConditionKey(&finding.Evidence)
	})
}

func omitsRule(alert *api.Alert, finding *api.Finding) bool {
	return slices.ContainsFunc(alert.OmittedEvidence, func(omitted api.OmittedEvidence) bool { return hasConditionOf(omitted.Rule, finding) })
}

// hasConditionOf reports whether finding is the condition that its subject would be in after a violation of rule.
func hasConditionOf(rule api.Rule, finding *api.Finding) bool {
	return rules.Find(rule) != nil && rules.NewConditionKey(rule, finding.Subject) == getConditionKey(&finding.Evidence)
}

// assignExcessRoles sets the roles of holders, oldest first, on a counter whose use is excess above its limit. The offenders
// are the newest charges with alerts that do not fit beside the others. If those are too few and no lowered limit explains
// that, nothing dates the remaining excess.
func (p *planner) assignExcessRoles(finding *api.Finding, holders []charge, excess *big.Int) {
	remaining := new(big.Int).Set(excess)
	var unalerted []charge
	for end := len(holders); end > 0 && remaining.Sign() > 0 && len(unalerted) < maxUnalertedCharges; {
		start, _ := slices.BinarySearchFunc(holders, holders[end-1].version, func(c charge, version int64) int { return cmp.Compare(c.version, version) })
		added := holders[start:end] // One action has added these, in no known order.
		end = start
		if !p.lookup.hasAlerted(finding, added[0].version) {
			unalerted = append(unalerted, added...)
			continue
		}
		// The alert can be that of a breach which has ended, so a restated charge counts as older only if the alert lists it.
		provenExcess := new(big.Int).Set(remaining)
		for index := range unalerted {
			if !p.lookup.listsCharge(finding, added[0].version, &unalerted[index]) {
				provenExcess.Sub(provenExcess, big.NewInt(unalerted[index].amount))
			}
		}
		if provenExcess.Sign() <= 0 {
			break
		}
		for _, holder := range added {
			remaining.Sub(remaining, big.NewInt(holder.amount))
			provenExcess.Sub(provenExcess, big.NewInt(holder.amount))
		}
		assigned, smallest := roleOffender, slices.MinFunc(added, func(a, b charge) int { return cmp.Compare(a.amount, b.amount) })
		if provenExcess.Cmp(big.NewInt(-smallest.amount)) <= 0 {
			assigned = roleUnknown
		}
		for index := range added {
			added[index].role = assigned
		}
	}
	for index := len(holders) - 1; index >= 0 && remaining.Sign() > 0 && p.incident.Rule != api.RuleCapacityShrunk; index-- {
		if holders[index].role == roleVictim {
			holders[index].role = roleUnknown
			remaining.Sub(remaining, big.NewInt(holders[index].amount))
		}
	}
}

// assignConflictRoles orders holders, which are sorted by version, so that the first keeps what it had, and sets the roles of the others.
func (p *planner) assignConflictRoles(finding *api.Finding, holders []charge) {
	var unalerted []charge
	for index, holder := range slices.Backward(holders) {
		mayBeNewer := func(restated charge) bool { return !p.lookup.listsCharge(finding, holder.version, &restated) }
		if !p.lookup.hasAlerted(finding, holder.version) {
			unalerted = append(unalerted, holder)
		} else if index > 0 || !slices.ContainsFunc(unalerted, mayBeNewer) {
			holders[index].role = roleOffender
		}
	}
	slices.SortStableFunc(holders, func(a, b charge) int { return cmp.Compare(a.role, b.role) })
	for index := 1; index < len(holders); index++ {
		if holders[index].role != roleOffender || holders[index].version == holders[0].version {
			holders[index].role = roleUnknown
		}
	}
}

func (p *planner) raiseRole(pods []string, assigned role) {
	for _, pod := range pods {
		p.roles[pod] = max(p.roles[pod], assigned)
	}
}
