package model

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// applyTransaction applies changes in order, but keeps the devices of a claim in use until its last allocate.
func (l *Ledger) applyTransaction(changes []action.Body, done *effects) {
	before, postponed := l.measureUnchangedState(), map[string]action.Body{}
	for index, change := range changes {
		if change.Kind() != action.KindAllocate && change.Kind() != action.KindRelease {
			l.applyBody(change, done)
			continue
		}
		key := action.GetKey(change)
		live, isInUse := l.claims[key.Name], false
		for id, listing := range l.pods {
			isInUse = isInUse || live != nil && slices.Contains(listing.claims, key.Name) && slices.Contains(before.pods[id].claims, key.Name)
		}
		earlier := postponed[key.Name]
		delete(postponed, key.Name)
		if !isInUse {
			l.applyRemoval(earlier, done)
			l.applyBody(change, done)
			continue
		}
		isAllocatedLater := slices.ContainsFunc(changes[index+1:], func(later action.Body) bool {
			return later.Kind() == action.KindAllocate && action.GetKey(later) == key
		})
		if isAllocatedLater {
			postponed[key.Name] = change
		}
		switch body, isAllocate := change.(*action.Allocate); {
		case isAllocate && isAllocatedLater:
			l.recordFormerGrants(key.Name, done)
			l.replaceHolds(l.findRequiredRemoval(*body, earlier), addOmittedEntries(*body, live, done.formerGrants[key.Name].stated), done)
		case isAllocate:
			l.replaceHolds(l.findRequiredRemoval(*body, earlier), body, done)
		case isAllocatedLater:
			l.checkWrite(change, done)
		default:
			l.applyBody(change, done)
		}
	}
}

// applyRemoval applies a postponed removal, which may be nil.
func (l *Ledger) applyRemoval(removal action.Body, done *effects) {
	if release, isRelease := removal.(*action.Release); isRelease {
		l.releaseClaim(release.Claim, done)
		l.releaseUnheldDevices()
	} else if removal != nil {
		l.applyBody(removal, done)
	}
}

// replaceHolds applies removal, which may be nil, and then body. The devices of body keep their frozen charges and UUIDs.
func (l *Ledger) replaceHolds(removal action.Body, body *action.Allocate, done *effects) {
	if removal != nil {
		for _, held := range l.claims[body.Claim].entries {
			if slices.ContainsFunc(body.Devices, held.isOnDeviceOf) {
				l.pinnedEntries = append(l.pinnedEntries, new(*held))
			}
		}
	}
	l.applyRemoval(removal, done)
	l.applyBody(body, done)
	l.pinnedEntries = nil
}

// isOnDeviceOf reports whether both entries name one device, and neither is an admin entry.
func (e *entry) isOnDeviceOf(listed action.Entry) bool {
	return !e.Admin && !listed.Admin && listed.Pool == e.Pool && listed.Device == e.Device
}

// addOmittedEntries returns body with the entries that live has on the other devices of former.
func addOmittedEntries(body action.Allocate, live *claim, former grants) *action.Allocate {
	stated := body.Devices
	for _, held := range live.entries {
		if former.getAmount(grantKey{held.getDeviceKey(), held.Admin, ""}).Sign() > 0 && !slices.ContainsFunc(stated, func(listed action.Entry) bool {
			return listed.Pool == held.Pool && listed.Device == held.Device && listed.Admin == held.Admin
		}) {
			body.Devices = append(slices.Clip(body.Devices), held.Entry)
		}
	}
	return &body
}

// findRequiredRemoval returns a postponed release if body names another namespace. Otherwise it returns an allocate without
// the devices that postponed omits and on which body takes another kind of hold, or nil.
func (l *Ledger) findRequiredRemoval(body action.Allocate, postponed action.Body) action.Body {
	if postponed == nil || postponed.Kind() == action.KindRelease && body.Namespace != l.claims[body.Claim].namespace {
		return postponed
	}
	entries, changedDevices := l.claims[body.Claim].entries, set[deviceKey]{}
	for _, held := range entries {
		if earlier, isAllocate := postponed.(*action.Allocate); isAllocate && slices.ContainsFunc(earlier.Devices, held.isOnDeviceOf) {
			continue
		}
		for _, listed := range body.Devices {
			isChanged := listed.Exclusive != held.Exclusive
			if held.isHold() {
				isChanged = (held.state == entryShare) != (l.heldDevices[held.getDeviceKey()].lastDefinition.Shareable && !listed.Exclusive)
			}
			changedDevices.addIf(held.isOnDeviceOf(listed) && isChanged, held.getDeviceKey())
		}
	}
	body.Devices = nil
	for _, held := range entries {
		if held.Admin || !changedDevices[held.getDeviceKey()] {
			body.Devices = append(body.Devices, held.Entry)
		}
	}
	if len(body.Devices) < len(entries) {
		return &body
	}
	return nil
}
