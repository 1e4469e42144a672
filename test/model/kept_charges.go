package model

import (
	"cmp"
	"maps"
	"math/big"
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

func isTentativeBind(body action.Body) bool {
	bind, isBind := body.(*action.Bind)
	return isBind && bind.Tentative
}

func (l *Ledger) hasOmittedSource(key namedKey, done *effects) bool {
	return slices.Contains(done.omittedSources, l.getDefinition(key).Source)
}

func (l *Ledger) isOmittedQuota(key namedKey, done *effects) bool {
	return key.family == action.FamilyQuota && l.hasOmittedSource(key, done)
}

// keepCharges raises added, which replaces former, to the charges that its body cannot lower.
func (l *Ledger) keepCharges(former, added *holder, formerRecord string, done *effects) {
	isEdited := len(former.isExclusive) > 0 && former.pod+former.record != "" && added.record != "" && former.record != added.record &&
		(formerRecord == "" || former.record != formerRecord)
	if isEdited {
		added.record, added.drawsFrom = former.record, former.drawsFrom
	}
	for key, isExclusive := range former.isExclusive {
		if isEdited || l.isOmittedQuota(key, done) {
			added.isExclusive[key] = added.isExclusive[key] || isExclusive
			added.erases.addIf(former.erases[key], key)
			added.uncertainErasures.addIf(former.uncertainErasures[key], key)
		}
	}
	for key, amount := range former.amounts {
		if isEdited || l.isOmittedQuota(key.namedKey, done) {
			added.amounts[key] = max(added.amounts[key], amount)
		}
	}
}

func (l *Ledger) sumUnconfirmedCharges(key accountKey) *big.Int {
	sum := new(big.Int)
	for id, current := range l.holders {
		if current.isUnconfirmed {
			sum.Add(sum, big.NewInt(l.findUndrawnAmount(id, key)))
		}
	}
	return sum
}

func (l *Ledger) deletePodHolders(pod string, done *effects) {
	for id, current := range l.holders {
		if current.pod == pod {
			l.deleteCharges(id, done)
		}
	}
}

// removeUnlistedHolder removes what a snapshot does not keep of a holder. isVisible is false if a coverage gap hides its families.
func (l *Ledger) removeUnlistedHolder(id string, isVisible bool, done *effects) {
	kept := *l.holders[id]
	if kept.pod == "" && slices.Contains(done.omittedSources, kept.source) {
		kept.isUnconfirmed, l.holders[id] = true, &kept
		return
	}
	if kept.pod != "" && l.pods[kept.pod] != nil || kept.pod == "" && !isVisible {
		return
	}
	kept.isExclusive, kept.amounts = maps.Clone(kept.isExclusive), maps.Clone(kept.amounts)
	maps.DeleteFunc(kept.isExclusive, func(key namedKey, _ bool) bool { return !l.isOmittedQuota(key, done) })
	maps.DeleteFunc(kept.amounts, func(key accountKey, _ int64) bool { return !l.isOmittedQuota(key.namedKey, done) })
	if kept.pod != "" || len(kept.isExclusive) == 0 {
		l.deleteCharges(id, done)
		return
	}
	kept.erases, kept.uncertainErasures = set[namedKey]{}, set[namedKey]{}
	l.holders[id] = &kept
}

func (l *Ledger) keepLimitsOfUnhealthyDevice(body *action.PutCounter) *action.PutCounter {
	if !body.Unhealthy || len(body.Limits) > 0 {
		return body
	}
	former, kept := l.getDefinition(namedKey{body.Family, body.Name}), *body
	kept.Limits, kept.Units, kept.UID = former.Limits, former.Units, former.UID
	return &kept
}

func (l *Ledger) findStatedTenant(body *action.PutPool) string {
	if body.Provisional && !body.Incomplete {
		return cmp.Or(body.Tenant, l.poolDedications[body.Name])
	}
	return body.Tenant
}

// completePool returns what a body that is not incomplete stands for, and records the dedication of a pool without a node.
func (l *Ledger) completePool(body *action.PutPool, done *effects) *action.PutPool {
	completed := *body
	completed.Partial, completed.Tenant = body.Partial || body.Provisional && done.isSnapshot, l.findStatedTenant(body)
	delete(l.poolDedications, body.Name)
	if body.Node == "" {
		l.poolDedications[body.Name] = completed.Tenant
	}
	return &completed
}

func raiseAmounts(amounts, minimums action.Amounts) action.Amounts {
	raised := map[string]int64{}
	for _, amount := range slices.Concat(amounts, minimums) {
		raised[amount.Name] = max(raised[amount.Name], amount.Value)
	}
	return action.NewAmounts(raised)
}
