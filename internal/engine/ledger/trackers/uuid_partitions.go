package trackers

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
)

// This file relates the holds on a device to those on its partitions, which name it as their parent.

// The bits of the integer that follows the UUID in a stored uuidDevice. Before feature.PartitionParents only the first is set.
const (
	shareableBit = 1 << iota
	countersBit
	parentBit
)

func writeUUIDDevice(writer *records.Writer, device *uuidDevice) string {
	var bits int64
	if device.isShareable {
		bits |= shareableBit
	}
	if device.hasCounters {
		bits |= countersBit
	}
	if device.parent != "" {
		bits |= parentBit
	}
	writer.WriteStrings(device.uuid).WriteInteger(bits).WriteAmounts(device.capacity).WriteLabels(device.units)
	if device.parent != "" {
		writer.WriteStrings(device.parent)
	}
	return writer.String()
}

func readUUIDDevice(reader *records.Reader) uuidDevice {
	uuid, bits := reader.ReadString(), reader.ReadInteger()
	device := uuidDevice{
		uuid: uuid, isShareable: bits&shareableBit != 0, hasCounters: bits&countersBit != 0,
		capacity: reader.AppendAmounts(nil), units: reader.ReadLabels(),
	}
	if bits&parentBit != 0 {
		device.parent = reader.ReadString()
	}
	return device
}

// completeHolds gives the parent of published to the holds that froze its UUID before it had one.
func (t *uuidTracker) completeHolds(published *uuidDevice) {
	for _, record := range slices.Collect(t.claimsByUUID.All(published.uuid)) {
		claim, isChanged := t.getClaim(record), false
		for index := range claim.holds {
			if hold := &claim.holds[index]; hold.uuid == published.uuid && hold.parent == "" {
				hold.parent, hold.hasCounters, hold.stamp, isChanged = published.parent, published.hasCounters, t.stamp, true
			}
		}
		if isChanged {
			t.countHolds(record, -1)
			t.countHolds(t.claims.Rewrite(record, t.encodeClaim(&claim)), 1)
		}
	}
}

// indexParents calls updateIndex once for each parent of holds, which are those of the claim in record.
func (t *uuidTracker) indexParents(record handle, holds []uuidHold, updateIndex func(*records.Multimap, string, handle)) {
	for index, hold := range holds {
		if hold.parent != "" && !slices.ContainsFunc(holds[:index], func(earlier uuidHold) bool { return earlier.parent == hold.parent }) {
			t.changes.Touch(hold.parent, struct{}{})
			updateIndex(&t.claimsByParent, hold.parent, record)
		}
	}
}

// mayConflict reports whether uuid is held under several names, or both whole and in part.
func (t *uuidTracker) mayConflict(uuid string) bool {
	nameCount := t.nameCounts.Count(uuid)
	return nameCount >= 2 || nameCount == 1 && t.claimsByParent.Count(uuid) > 0
}

// listPartitionHolds returns the holds on partitions of uuid that conflict with one of wholeHolds. Each counts as exclusive.
func (t *uuidTracker) listPartitionHolds(uuid string, wholeHolds []claimedHold) (holds []claimedHold) {
	for record := range t.claimsByParent.All(uuid) {
		claim := t.getClaim(record)
		for index := range claim.holds {
			partition := &claim.holds[index]
			// If both consume counters of one pool, those say whether they fit together, and the pool reports the fault.
			isConflicting := func(whole claimedHold) bool {
				return whole.pool != partition.pool || !whole.hasCounters || !partition.hasCounters
			}
			if partition.parent == uuid && slices.ContainsFunc(wholeHolds, isConflicting) {
				partition.isShareable = false
				holds = append(holds, claimedHold{uuidHold: partition, claim: &claim})
			}
		}
	}
	return holds
}
