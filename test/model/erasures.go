package model

import (
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// This file has the history in which no uncertain erasure has taken place. Ledger.volumeUsers is the one in which every
// deletion of a hold with erases has erased its volume.

// unerasedUser is a tenant that has held a volume since it was certainly erased.
type unerasedUser struct{ isWriter, hasUsed bool }

// recordUnerasedUse runs with recordVolumeUse.
func (l *Ledger) recordUnerasedUse(user *holder, key namedKey) {
	if l.unerasedUsers[key.name] == nil {
		l.unerasedUsers[key.name] = map[string]unerasedUser{}
	}
	former, isReservation := l.unerasedUsers[key.name][user.tenant], user.uncertainErasures[key] && !user.erases[key]
	l.unerasedUsers[key.name][user.tenant] = unerasedUser{former.isWriter || user.isExclusive[key], former.hasUsed || !isReservation}
}

// eraseUnerasedUsers precedes eraseVolumes. An uncertain erasure removes only the tenants that have just reserved the volume.
func (l *Ledger) eraseUnerasedUsers(done *effects) {
	for _, key := range done.erasedVolumes {
		for name, users := range l.unerasedUsers {
			if name == key.name || containsVolume(key.name, name) {
				maps.DeleteFunc(users, func(_ string, user unerasedUser) bool { return done.certainErasures[key] || !user.hasUsed })
			}
		}
	}
}

// assumeNoUncertainErasure returns a read-only copy of l in that history.
func (l *Ledger) assumeNoUncertainErasure() *Ledger {
	assumed := *l
	assumed.volumeUsers = map[string]map[string]bool{}
	for name, users := range l.unerasedUsers {
		assumed.volumeUsers[name] = map[string]bool{}
		for tenant, user := range users {
			assumed.volumeUsers[name][tenant] = user.isWriter
		}
	}
	return &assumed
}

// listVolumeConflicts returns the conditions that a hold on the volume name takes part in.
func (l *Ledger) listVolumeConflicts(name string) []Condition {
	conditions := l.listNestedConflicts(name)
	own, isActive := l.findCounterCondition(namedKey{action.FamilyVolume, name})
	for inner := range l.volumeUsers {
		isActive = isActive || slices.Contains(l.listNestedConflicts(inner), own)
	}
	if isActive {
		conditions = append(conditions, own)
	}
	return conditions
}

// evaluateErasures leaves the action unchecked if it causes or begins a conflict only in that history.
func (c *comparison) evaluateErasures() {
	assumed, before, isUncertain := c.assumeNoUncertainErasure(), c.unerasedConflicts, false
	c.unerasedConflicts = set[Condition]{}
	for name := range assumed.volumeUsers {
		for _, current := range assumed.listVolumeConflicts(name) {
			c.unerasedConflicts[current] = true
			isUncertain = isUncertain || !before[current] && !c.after.conditions[current]
		}
	}
	for id, body := range c.lastCharges {
		former, present := c.before.named.holders[id], c.after.named.holders[id]
		for key, isExclusive := range present.isExclusive {
			wasExclusive, wasCharged := former.isExclusive[key]
			isNew := !wasCharged || isExclusive && !wasExclusive || former.tenant != present.tenant
			if body.Existing {
				isNew = c.isFirstVolumeUse(former, present, key)
			}
			isUncertain = isUncertain || key.family == action.FamilyVolume && present.tenant != "" && isNew && len(assumed.listVolumeConflicts(key.name)) > 0
		}
	}
	c.isUnchecked = c.isUnchecked || isUncertain && !c.IsUncovered(api.RuleVolumeConflict)
}
