package model

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
)

func containsVolume(outer, inner string) bool {
	rest, isPrefix := strings.CutPrefix(inner, outer)
	return isPrefix && rest != "" && (rest[0] == '/' || strings.HasSuffix(outer, "/"))
}

// overlapsVolume reports whether a conflict between the two volumes is a condition of outer.
func overlapsVolume(outer, inner string) bool {
	outerParts, innerParts := strings.SplitN(outer, "/", 3), strings.SplitN(inner, "/", 3)
	if len(outerParts) < 3 || len(innerParts) < 3 || outerParts[0] != "local" || innerParts[0] != "local" || (outerParts[1] == "*") == (innerParts[1] == "*") {
		return containsVolume(outer, inner)
	}
	return containsVolume("/"+outerParts[2], "/"+innerParts[2]) || outerParts[1] == "*" && outerParts[2] == innerParts[2]
}

// isFirstVolumeUse reports whether the hold of present on key, which is marked as existing, is its tenant's first hold or first write.
func (c *comparison) isFirstVolumeUse(former, present holder, key namedKey) bool {
	wasExclusive, wasCharged := former.isExclusive[key]
	wasWriter, wasUser := c.before.named.volumeUsers[key.name][present.tenant]
	return key.family == action.FamilyVolume && present.tenant != "" && (!wasCharged && !wasUser || present.isExclusive[key] && !wasExclusive && !wasWriter)
}

func (l *Ledger) isVolumeHeldByTenant(name string) bool {
	return slices.ContainsFunc(l.listHolders(namedKey{action.FamilyVolume, name}), func(h *holder) bool { return h.tenant != "" })
}

// listNestedConflicts returns the conditions of the volumes that contain inner and conflict with it.
func (l *Ledger) listNestedConflicts(inner string) (conditions []Condition) {
	for outer, outerUsers := range l.volumeUsers {
		if !overlapsVolume(outer, inner) || !l.isVolumeHeldByTenant(outer) && !l.isVolumeHeldByTenant(inner) {
			continue
		}
		for outerTenant, isOuterWriter := range outerUsers {
			for innerTenant, isInnerWriter := range l.volumeUsers[inner] {
				if outerTenant != innerTenant && (isOuterWriter || isInnerWriter) {
					condition, _ := l.findCounterCondition(namedKey{action.FamilyVolume, outer})
					conditions = append(conditions, condition)
				}
			}
		}
	}
	return conditions
}

// addNestedConflicts evaluates a hold on key, if isNew is set, against the volumes that contain it.
func (c *comparison) addNestedConflicts(isNew bool, key namedKey) {
	for _, condition := range c.listNestedConflicts(key.name) {
		c.addIfCaused(isNew && key.family == action.FamilyVolume, condition)
	}
}
