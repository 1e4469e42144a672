package model

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"reflect"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

const maxCounterDepth = 8

var familyRules = map[action.Family]api.Rule{
	action.FamilyDevice: api.RuleCounterOvercommit, action.FamilyFraction: api.RuleCounterOvercommit,
	action.FamilyQuota: api.RuleQuotaExceeded, action.FamilyQueue: api.RuleQueueExceeded, action.FamilyCohort: api.RuleQueueExceeded,
	action.FamilyHostPort: api.RuleHostPortConflict, action.FamilyAddress: api.RuleAddressConflict,
	action.FamilyVirtualFunction: api.RuleVirtualFunctionConflict, action.FamilyVolume: api.RuleVolumeConflict,
	action.FamilyDeviceID: api.RuleDeviceIDConflict, action.FamilyFabric: api.RuleFabricConflict, action.FamilyRoute: api.RuleTrafficCapture,
	action.FamilyStranded: api.FindingAllocationStranded,
}

// namedKey identifies a named counter.
type namedKey struct {
	family action.Family
	name   string
}

// accountKey identifies one resource of a named counter. An empty resource stands for the counter as a whole.
type accountKey struct {
	namedKey
	resource string
}

func (k accountKey) getSubject() api.Subject {
	return api.Subject{Family: string(k.family), Counter: k.name, Resource: k.resource}
}

// holder is a holder of named counters. Its maps never change.
type holder struct {
	name                         string
	namespace, tenant, drawsFrom string
	isUnconfirmed                bool
	pod, record, source          string
	amounts                      map[accountKey]int64
	// isExclusive has each counter that the holder charges, and whether it has a hold there that is not shared.
	isExclusive               map[namedKey]bool
	erases, uncertainErasures set[namedKey]
}

// namedMeasurement is the part of a measurement that concerns named counters.
type namedMeasurement struct {
	holders map[string]holder
	// used has every account that a charge reaches.
	used map[accountKey]*big.Int
	// limits has those of their limits that exist.
	limits map[accountKey]*big.Int
	// volumeUsers is a copy of Ledger.volumeUsers.
	volumeUsers map[string]map[string]bool
	// accountsByHolder has the accounts that the charges of each holder reach.
	accountsByHolder map[string]set[accountKey]
	// changedAt is a copy of Ledger.holderActions.
	changedAt map[string]int
}

func (l *Ledger) putCharges(body *action.PutCharges, done *effects) {
	added := &holder{
		name: body.Name, namespace: body.Namespace, tenant: l.getNamespaceOwner(body.Namespace), drawsFrom: body.DrawsFrom,
		pod: body.Pod, record: body.Record, source: body.Source,
		amounts: map[accountKey]int64{}, isExclusive: map[namedKey]bool{}, erases: set[namedKey]{}, uncertainErasures: set[namedKey]{},
	}
	former := l.holders[body.Holder]
	if former != nil && former.namespace == added.namespace && former.name == added.name {
		added.tenant = former.tenant
	}
	for _, charge := range body.Charges {
		key := namedKey{charge.Family, charge.Counter}
		added.erases.addIf(charge.Erases, key)
		added.uncertainErasures.addIf(charge.ErasureUncertain, key)
		if charge.Family.HasHolds() {
			added.isExclusive[key] = added.isExclusive[key] || !charge.Shared
		}
		for _, amount := range charge.Amounts {
			if account := (accountKey{key, amount.Name}); amount.Value > 0 {
				added.amounts[account] += min(amount.Value, math.MaxInt64-added.amounts[account])
				added.isExclusive[key] = false
			}
		}
	}
	if former != nil {
		l.keepCharges(former, added, body.FormerRecord, done)
	}
	if !reflect.DeepEqual(former, added) {
		done.lastCharges[body.Holder], l.holderVersions[body.Holder], l.holderActions[body.Holder] = body, done.version, l.actionCount
	}
	l.holders[body.Holder] = added
	l.recordVolumeUse(added)
}

func (l *Ledger) recordVolumeUse(user *holder) {
	for key, isExclusive := range user.isExclusive {
		if key.family == action.FamilyVolume && user.tenant != "" {
			l.recordUnerasedUse(user, key)
			if l.volumeUsers[key.name] == nil {
				l.volumeUsers[key.name] = map[string]bool{}
			}
			l.volumeUsers[key.name][user.tenant] = l.volumeUsers[key.name][user.tenant] || isExclusive
		}
	}
}

func (l *Ledger) deleteCharges(id string, done *effects) {
	if removed := l.holders[id]; removed != nil {
		done.erasedVolumes = slices.AppendSeq(done.erasedVolumes, maps.Keys(removed.erases))
		for key := range removed.erases {
			done.certainErasures.addIf(!done.isSnapshot && !removed.uncertainErasures[key], key)
		}
		delete(l.holders, id)
	}
}

// eraseVolumes runs at the end of an action.
func (l *Ledger) eraseVolumes(volumes []namedKey) {
	for _, key := range volumes {
		maps.DeleteFunc(l.volumeUsers, func(name string, _ map[string]bool) bool { return name == key.name || containsVolume(key.name, name) })
	}
	for _, remaining := range l.holders {
		l.recordVolumeUse(remaining)
	}
}

func (l *Ledger) deleteCounter(key namedKey) {
	definition := l.definitions[key]
	if key.family != action.FamilyDevice {
		delete(l.definitions, key)
	} else if definition != nil && !definition.isDeleted {
		definition.isRetained = l.isNodeLive(definition.body.Node)
		definition.isDeleted = !definition.isRetained
	}
}

// listHolders returns the holders that charge a counter directly.
func (l *Ledger) listHolders(key namedKey) []*holder {
	return slices.DeleteFunc(slices.Collect(maps.Values(l.holders)), func(candidate *holder) bool {
		_, isCharged := candidate.isExclusive[key]
		return !isCharged
	})
}

func (l *Ledger) forgetUnchargedDefinitions() {
	maps.DeleteFunc(l.uncheckedDevices, func(key namedKey, _ int64) bool { return len(l.listHolders(key)) == 0 })
	maps.DeleteFunc(l.definitions, func(key namedKey, definition *published[action.PutCounter]) bool {
		return definition.isDeleted && len(l.listHolders(key)) == 0
	})
}

func (l *Ledger) getDefinition(key namedKey) *action.PutCounter {
	if definition := l.definitions[key]; definition != nil {
		return definition.body
	}
	return &action.PutCounter{}
}

// listLineage returns a counter and its ancestors. If they form a cycle or are too many, the counter is detached.
func (l *Ledger) listLineage(key namedKey) (lineage []namedKey, isDetached bool) {
	for current := key; current.name != ""; current.name = l.getDefinition(current).Parent {
		lineage = append(lineage, current)
		if len(lineage) > maxCounterDepth+1 {
			return []namedKey{key}, true
		}
	}
	return lineage, false
}

// findUndrawnAmount returns what the drawers of a holder leave of its amount.
func (l *Ledger) findUndrawnAmount(id string, key accountKey) int64 {
	undrawn := l.holders[id].amounts[key]
	for _, drawer := range l.holders {
		if drawer.drawsFrom == id {
			undrawn -= min(undrawn, drawer.amounts[key])
		}
	}
	return undrawn
}

// sumAccount returns the use of an account, and its own quota plus what its children lend.
func (l *Ledger) sumAccount(key accountKey) (used, total *big.Int) {
	quota, _ := l.getDefinition(key.namedKey).Limits.Get(key.resource)
	used, total = new(big.Int), big.NewInt(quota)
	for id := range l.holders {
		used.Add(used, big.NewInt(l.findUndrawnAmount(id, key)))
		used.Add(used, big.NewInt(l.findCycleAmount(id, key)))
	}
	for child, definition := range l.definitions {
		if lineage, _ := l.listLineage(child); len(lineage) < 2 || lineage[1] != key.namedKey {
			continue
		}
		childUse, childTotal := l.sumAccount(accountKey{child, key.resource})
		if key.family == action.FamilyCohort {
			lent := childTotal
			if lendLimit, found := definition.body.LendLimits.Get(key.resource); found && lent.Cmp(big.NewInt(lendLimit)) > 0 {
				lent = big.NewInt(lendLimit)
			}
			total.Add(total, lent)
			childUse.Sub(childUse, new(big.Int).Sub(childTotal, lent))
		}
		if childUse.Sign() > 0 {
			used.Add(used, childUse)
		}
	}
	return used, total
}

// findCycleAmount returns the smallest amount in a cycle of draws_from whose lowest identifier is firstID, and otherwise 0.
func (l *Ledger) findCycleAmount(firstID string, key accountKey) int64 {
	id, smallest := firstID, int64(math.MaxInt64)
	for range len(l.holders) {
		if l.holders[id] == nil || id < firstID {
			break
		}
		smallest, id = min(smallest, l.holders[id].amounts[key]), l.holders[id].drawsFrom
		if id == firstID {
			return smallest
		}
	}
	return 0
}

// findAccountLimit returns nil if the account has no limit.
func (l *Ledger) findAccountLimit(key accountKey, total *big.Int) *big.Int {
	definition := l.getDefinition(key.namedKey)
	limit, isListed := definition.Limits.Get(key.resource)
	borrowLimit, hasBorrowLimit := definition.BorrowLimits.Get(key.resource)
	isKnown := l.definitions[key.namedKey] != nil
	for child, other := range l.definitions {
		isKnown = isKnown || child.family == key.family && other.body.Parent == key.name
	}
	_, isDetached := l.listLineage(key.namedKey)
	switch isCohort := key.family == action.FamilyCohort; {
	case isDetached:
		return nil
	case isCohort && isKnown && definition.Parent == "":
		return total
	case isCohort && hasBorrowLimit:
		return new(big.Int).Add(total, big.NewInt(borrowLimit))
	case !isCohort && isListed:
		return big.NewInt(limit)
	case key.family == action.FamilyFraction:
		return big.NewInt(action.WholeFraction)
	default:
		return nil
	}
}

// findCounterCondition returns the condition of a counter as a whole.
func (l *Ledger) findCounterCondition(key namedKey) (current Condition, isActive bool) {
	current = Condition{familyRules[key.family], accountKey{key, ""}.getSubject()}
	holders := l.listHolders(key)
	switch key.family {
	case action.FamilyDevice:
		return Condition{api.RuleUnknownDevice, current.Subject}, (l.definitions[key] == nil || l.getDefinition(key).Unhealthy) && len(holders) > 0
	case action.FamilyStranded: // ListConditions has its finding, which depends on the time.
		return current, false
	case action.FamilyVolume:
		users := l.volumeUsers[key.name]
		isHeldByTenant := slices.ContainsFunc(holders, func(h *holder) bool { return h.tenant != "" })
		return current, isHeldByTenant && len(users) >= 2 && slices.Contains(slices.Collect(maps.Values(users)), true)
	default:
		return current, len(holders) >= 2 && slices.ContainsFunc(holders, func(h *holder) bool { return h.isExclusive[key] })
	}
}

func (l *Ledger) measureNamedCounters(m *measurement) {
	m.named = namedMeasurement{map[string]holder{}, map[accountKey]*big.Int{}, map[accountKey]*big.Int{}, map[string]map[string]bool{}, map[string]set[accountKey]{}, maps.Clone(l.holderActions)}
	for volume, users := range l.volumeUsers {
		m.named.volumeUsers[volume] = maps.Clone(users)
		for _, condition := range l.listNestedConflicts(volume) {
			m.conditions[condition] = true
		}
	}
	for id, current := range l.holders {
		m.named.holders[id], m.named.accountsByHolder[id] = *current, set[accountKey]{}
		for key := range current.isExclusive {
			condition, isActive := l.findCounterCondition(key)
			m.conditions.addIf(isActive, condition)
		}
		for charged := range current.amounts {
			lineage, _ := l.listLineage(charged.namedKey)
			for _, counter := range lineage {
				key := accountKey{counter, charged.resource}
				used, total := l.sumAccount(key)
				m.named.used[key], m.named.accountsByHolder[id][key] = used, true
				if limit := l.findAccountLimit(key, total); limit != nil {
					m.named.limits[key] = limit
					m.addCondition(used.Cmp(limit) > 0, familyRules[key.family], key.getSubject())
				}
			}
		}
	}
}

// findNamedNodeUID returns the UID of the live node that the name of a counter contains, or "" if there is none or the snapshot replaces it.
func (c *comparison) findNamedNodeUID(key namedKey) string {
	if node := new(accountKey{namedKey: key}.getSubject()).GetNode(); c.isNodeLive(node) && !c.reidentifiedNodes[node] {
		return c.nodes[node].body.UID
	}
	return ""
}

func (c *comparison) evaluateNamedCounters() {
	c.updateReplacedDevices()
	for key, uid := range c.holderNodeUIDs {
		if uid != "" && uid == c.findNamedNodeUID(key) {
			delete(c.replacedCounters, key)
		}
		if c.definedCounters[key] || len(c.listHolders(key)) == 0 {
			delete(c.holderNodeUIDs, key)
		}
	}
	isCharged, raised := set[accountKey]{}, map[accountKey]*big.Int{}
	// isPortAdmitted has each host port conflict with a new holder, and whether any such holder is admitted.
	isPortAdmitted := map[Condition]bool{}
	for id, body := range c.lastCharges {
		before, after := c.before.named.holders[id], c.after.named.holders[id]
		if body.Existing {
			for key := range after.isExclusive {
				condition, _ := c.findCounterCondition(key)
				c.addIfCaused(c.isFirstVolumeUse(before, after, key), condition)
				c.addNestedConflicts(c.isFirstVolumeUse(before, after, key), key)
			}
			continue
		}
		for key, amount := range after.amounts {
			lineage, _ := c.listLineage(key.namedKey)
			for _, counter := range lineage {
				account := accountKey{counter, key.resource}
				isCharged.addIf(amount > before.amounts[key], account)
				if _, isOld := c.before.named.holders[id]; !isOld && after.drawsFrom == "" && key.family == action.FamilyDevice && c.getDefinition(counter).UID != "" {
					raised[account] = new(big.Int).Add(cmp.Or(raised[account], new(big.Int)), big.NewInt(c.findUndrawnAmount(id, key)))
				}
			}
		}
		for key, isExclusive := range after.isExclusive {
			wasExclusive, wasCharged := before.isExclusive[key]
			isNew := !wasCharged || isExclusive && !wasExclusive
			if key.family == action.FamilyVolume {
				isNew = after.tenant != "" && (isNew || before.tenant != after.tenant)
			}
			if isNew && !c.isSnapshot && key.family == action.FamilyDevice && c.definitions[key] == nil {
				c.uncheckedDevices[key] = cmp.Or(c.uncheckedDevices[key], c.version)
			}
			if isNew && c.isSnapshot && key.family == action.FamilyDevice && c.definitions[key] == nil {
				c.holderNodeUIDs[key] = c.findNamedNodeUID(key)
			}
			condition, _ := c.findCounterCondition(key)
			if key.family != action.FamilyHostPort {
				c.addIfCaused(isNew, condition)
				c.addNestedConflicts(isNew, key)
			} else if isNew && c.after.conditions[condition] {
				isPortAdmitted[condition] = isPortAdmitted[condition] || body.Admitted
			}
		}
	}
	for _, isAdmitted := range isPortAdmitted {
		c.broken.addIf(isAdmitted, api.RuleAdmissionPortConflict)
		c.broken.addIf(!isAdmitted, api.RuleHostPortConflict)
	}
	for key := range isCharged {
		c.raisedAccounts.addIf(!c.isSnapshot && c.raisesSuccessorCharges(key), key)
		c.isUnchecked = c.isUnchecked || c.isSnapshot && c.raisesSuccessorCharges(key) && !c.IsUncovered(api.RuleCounterOvercommit)
		c.raisedAccounts.addIf(c.after.named.used[key].Cmp(cmp.Or(c.before.named.used[key], new(big.Int))) > 0, key)
	}
	for key, amount := range raised {
		limit, formerLimit := c.after.named.limits[key], c.before.named.limits[key]
		c.raisedAccounts.addIf(!c.isSnapshot && limit != nil && formerLimit != nil && amount.Cmp(limit) > 0 && amount.Cmp(formerLimit) > 0, key)
	}
	c.updateDeviceBaselines()
	for key, limit := range c.after.named.limits {
		used, formerUse, formerLimit := c.after.named.used[key], c.before.named.used[key], c.before.named.limits[key]
		if formerUse == nil {
			formerUse = new(big.Int)
		}
		switch rule := familyRules[key.family]; {
		case used.Cmp(limit) <= 0:
		case c.raisedAccounts[key] && used.Cmp(new(big.Int).Add(limit, c.sumUnconfirmedCharges(key))) <= 0:
			c.isUnchecked = c.isUnchecked || !c.IsUncovered(rule) // also if the condition held before
		case c.raisedAccounts[key]:
			c.broken[rule] = true
		case c.replacedCounters[key.namedKey]:
			c.addUncheckedIf(rule == api.RuleCounterOvercommit && formerUse.Sign() > 0 && limit.Sign() > 0, Condition{rule, key.getSubject()})
		case rule == api.RuleCounterOvercommit && formerUse.Cmp(limit) > 0 && (formerLimit == nil || formerLimit.Cmp(limit) > 0):
			c.broken.addIf(!c.isSnapshot, api.RuleCapacityShrunk)
			c.broken.addIf(c.isSnapshot && !c.before.conditions[Condition{rule, key.getSubject()}], rule)
		}
	}
}

// deviceBaseline belongs to a device's account in use. raisedFrom is 0 unless a republish has raised the limit above it.
type deviceBaseline struct{ value, raisedFrom int64 }

// updateDeviceBaselines ends an action for the baselines of named devices, and evaluates capacity-inflated on them.
func (c *comparison) updateDeviceBaselines() {
	getLimit := func(m *measurement, key accountKey) int64 {
		return cmp.Or(m.named.limits[key], big.NewInt(math.MaxInt64)).Int64()
	}
	baselines, unconfirmedRaises := map[accountKey]deviceBaseline{}, map[accountKey]unconfirmedRaise{}
	for key, used := range c.after.named.used {
		current, wasUsed := c.deviceBaselines[key]
		limit, formerLimit := getLimit(c.after, key), getLimit(c.before, key)
		isRaised, mayHaveBeenIdle := limit > max(current.value, formerLimit), c.isSnapshot
		repricedAmount := new(big.Int)
		for id, charging := range c.after.named.holders {
			for charged, before := range c.before.named.holders[id].amounts {
				lineage, _ := c.listLineage(charged.namedKey)
				after, scaled := charging.amounts[charged], scaleAmount(before, action.Amount{Value: max(formerLimit, 1)}, action.Amount{Value: limit})
				isProportional := after > before && max(scaled-after, after-scaled) <= scaled/100
				if isProportional && charged.resource == key.resource && slices.Contains(lineage, key.namedKey) {
					repricedAmount.Add(repricedAmount, big.NewInt(after-before))
				}
			}
			mayHaveBeenIdle = mayHaveBeenIdle && (!c.after.named.accountsByHolder[id][key] || !c.before.named.accountsByHolder[id][key])
		}
		if key.family != action.FamilyDevice {
			continue
		}
		unit, _ := c.getDefinition(key.namedKey).Units.Get(key.resource)
		countsDevices := unit == action.UnitMicro && limit%action.WholeFraction == 0
		isBelieved := !wasUsed || current.value == 0 || current == (deviceBaseline{value: math.MaxInt64}) || isRaised && mayHaveBeenIdle
		isDerived := c.reidentifiedCounters[key.namedKey] || isRaised && current.raisedFrom == 0 && (repricedAmount.Sign() > 0 || countsDevices)
		unconfirmed := c.unconfirmedRaises[key]
		if isDerived && !isBelieved && !countsDevices {
			unconfirmed = unconfirmed.addRaise(cmp.Or(current.raisedFrom, current.value), repricedAmount)
		}
		if unconfirmed.from > 0 && unconfirmed.from < limit && used.Sign() > 0 && !mayHaveBeenIdle {
			unconfirmedRaises[key] = unconfirmed.limitRepricedAmount(used, limit)
		}
		if isBelieved || isDerived {
			baselines[key] = deviceBaseline{value: limit}
			continue
		}
		isAbove := used.Cmp(big.NewInt(current.value)) > 0
		fits := c.after.named.limits[key] == nil || used.Cmp(big.NewInt(limit)) <= 0
		isRepublished := limit != formerLimit || (c.after.named.limits[key] == nil) != (c.before.named.limits[key] == nil)
		c.broken.addIf(isAbove && fits && (c.raisedAccounts[key] || isRepublished), api.RuleCapacityInflated)
		if isRaised {
			current.raisedFrom = cmp.Or(current.raisedFrom, current.value)
		}
		if current.raisedFrom > 0 && limit <= current.raisedFrom {
			current = deviceBaseline{value: current.raisedFrom}
		} else if isAbove {
			current.value = max(current.value, limit)
		}
		baselines[key] = current
	}
	wasInflated := set[accountKey]{}
	for key := range unconfirmedRaises {
		wasInflated[key] = c.exceedsRaise(c.before, key) || c.unconfirmedRaises[key].isExceeded(c.before.named.used[key])
	}
	c.deviceBaselines, c.unconfirmedRaises = baselines, unconfirmedRaises
	for key, unconfirmed := range unconfirmedRaises {
		isUncertain := !wasInflated[key] && !c.exceedsRaise(c.after, key) && unconfirmed.isExceeded(c.after.named.used[key])
		c.isUnchecked = c.isUnchecked || isUncertain && !c.IsUncovered(api.RuleCapacityInflated)
	}
}
