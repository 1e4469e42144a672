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

func (l *Ledger) isVolumeHeldByTenant(name string) bool {
	return slices.ContainsFunc(l.listHolders(namedKey{action.FamilyVolume, name}), func(h *holder) bool { return h.tenant != "" })
}

// listNestedConflicts returns the conditions of the volumes that contain inner and conflict with it.
func (l *Ledger) listNestedConflicts(inner string) (conditions []Condition) {
	for outer, outerUsers := range l.volumeUsers {
		if !containsVolume(outer, inner) || !l.isVolumeHeldByTenant(outer) && !l.isVolumeHeldByTenant(inner) {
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
