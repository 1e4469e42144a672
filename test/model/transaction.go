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
		if postponed[key.Name] != nil && !isInUse {
			l.applyBody(postponed[key.Name], done)
		} else if body, isAllocate := change.(*action.Allocate); isAllocate && postponed[key.Name] != nil {
			l.dropChangedHolds(*body, postponed[key.Name], done)
		}
		delete(postponed, key.Name)
		if !isInUse || findLastNamespace(changes[index+1:], key.Name) != live.namespace {
			l.applyBody(change, done)
			continue
		}
		postponed[key.Name] = change
		if body, isAllocate := change.(*action.Allocate); isAllocate {
			l.applyBody(addOmittedEntries(*body, live), done)
		}
	}
}

// findLastNamespace returns the namespace of the last allocate of claimID in changes, or "".
func findLastNamespace(changes []action.Body, claimID string) (namespace string) {
	for _, change := range changes {
		if body, isAllocate := change.(*action.Allocate); isAllocate && body.Claim == claimID {
			namespace = body.Namespace
		}
	}
	return namespace
}

// addOmittedEntries returns body with the entries that live has on other devices.
func addOmittedEntries(body action.Allocate, live *claim) *action.Allocate {
	stated := body.Devices
	for _, held := range live.entries {
		if !slices.ContainsFunc(stated, func(listed action.Entry) bool {
			return listed.Pool == held.Pool && listed.Device == held.Device && listed.Admin == held.Admin
		}) {
			body.Devices = append(slices.Clip(body.Devices), held.Entry)
		}
	}
	return &body
}

// dropChangedHolds removes a claim from the devices that postponed omits, and on which body takes another kind of hold.
func (l *Ledger) dropChangedHolds(body action.Allocate, postponed action.Body, done *effects) {
	entries, changedDevices := l.claims[body.Claim].entries, set[deviceKey]{}
	for _, held := range entries {
		isOnDevice := func(listed action.Entry) bool {
			return !held.Admin && !listed.Admin && listed.Pool == held.Pool && listed.Device == held.Device
		}
		if earlier, isAllocate := postponed.(*action.Allocate); isAllocate && slices.ContainsFunc(earlier.Devices, isOnDevice) {
			continue
		}
		for _, listed := range body.Devices {
			isChanged := listed.Exclusive != held.Exclusive
			if held.isHold() {
				isChanged = (held.state == entryShare) != (l.heldDevices[held.getDeviceKey()].lastDefinition.Shareable && !listed.Exclusive)
			}
			changedDevices.addIf(isOnDevice(listed) && isChanged, held.getDeviceKey())
		}
	}
	body.Devices = nil
	for _, held := range entries {
		if held.Admin || !changedDevices[held.getDeviceKey()] {
			body.Devices = append(body.Devices, held.Entry)
		}
	}
	if len(body.Devices) < len(entries) {
		l.applyBody(&body, done)
	}
}
