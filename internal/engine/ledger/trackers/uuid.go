package trackers

import (
	"cmp"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
)

// uuidFamily is the Family of a subject whose Counter is the UUID of a device.
const uuidFamily = "uuid"

const recordedPool = "recorded"

// uuidTracker evaluates device-conflict and counter-overcommit on hardware that is held under several names, or
// both whole and in part. Holds under one name are left to the owner of their pool, so that one fault is reported once.
type uuidTracker struct {
	*context
	// devices has the published devices that have a UUID, keyed by pool and name.
	devices       records.Table
	devicesByPool records.Multimap
	// anonymousPools has the pools that publish devices, none of which has a UUID. Their entries are recorded once one has.
	// A pool that has lost its last UUID has the value recordedPool instead, and its entries go on being recorded.
	anonymousPools records.Table
	// claims has the claims with an entry that has a UUID or awaits one.
	claims       records.Table
	claimsByUUID records.Multimap
	// claimsByParent is keyed by the parent of a partition that the claim holds.
	claimsByParent records.Multimap
	// awaitingClaims is keyed by the pool and device of an entry that awaits its UUID.
	awaitingClaims records.Multimap
	// holdCounts is keyed by a UUID, a pool and a device. nameCounts has the number of its keys for each UUID.
	holdCounts, nameCounts records.Counts
	// masks is keyed by a UUID and a resource, which is empty for its conflict. limitedResources lists, by UUID, the
	// records of masks that have a resource.
	masks            conditionMasks
	limitedResources records.Multimap
	changes          records.Changes[string, struct{}]
	// pinnedHolds has the holds that the claim of Set.PinUUIDs had.
	pinnedHolds []uuidHold
}

// uuidDevice is a record of uuidTracker.devices.
type uuidDevice struct {
	uuid        string
	isShareable bool
	capacity    action.Amounts
	units       action.Units
	// parent is the UUID of the device of which this one is a partition, or empty.
	parent string
	// hasCounters reports that the device consumes counters of its pool.
	hasCounters bool
}

// uuidClaim is a record of uuidTracker.claims.
type uuidClaim struct {
	id, namespace, name string
	holds               []uuidHold
}

// uuidHold is an entry, with its device as it was published at stamp. isShareable is false for an exclusive hold.
// While it awaits its UUID, uuid is empty and isShareable says whether it would take a share.
type uuidHold struct {
	pool, device string
	amounts      action.Amounts
	stamp        batch.Stamp
	uuidDevice
}

func (t *uuidTracker) encodeClaim(claim *uuidClaim) string {
	writer := t.value.Reset().WriteStrings(claim.namespace, claim.name).WriteInteger(int64(len(claim.holds)))
	for _, hold := range claim.holds {
		writeUUIDDevice(writer.WriteStrings(hold.pool, hold.device).WriteAmounts(hold.amounts).WriteInteger(hold.stamp), &hold.uuidDevice)
	}
	return writer.String()
}

func decodeUUIDClaim(id, value string) (uuidClaim, error) {
	r := records.NewReader(value)
	claim := uuidClaim{id: id, namespace: r.ReadString(), name: r.ReadString()}
	for range r.ReadCount() {
		claim.holds = append(claim.holds, uuidHold{r.ReadString(), r.ReadString(), r.AppendAmounts(nil), r.ReadStamp(), readUUIDDevice(&r)})
	}
	return claim, r.Finish()
}

func (t *uuidTracker) getClaim(record handle) uuidClaim {
	return requireDecoded(decodeUUIDClaim(t.claims.GetKey(record), t.claims.GetValue(record)))
}

func (t *uuidTracker) ListTables() []records.StoredTable {
	restoreDevice := func(key, value string) error {
		reader := records.NewReader(key + value)
		t.devicesByPool.Add(reader.ReadString(), t.devices.Add(key, value))
		reader.ReadString()
		readUUIDDevice(&reader)
		return reader.Finish()
	}
	restoreClaim := func(key, value string) error {
		_, err := decodeUUIDClaim(key, value)
		if err == nil {
			t.countHolds(t.claims.Add(key, value), 1)
		}
		return err
	}
	restorePool := func(key, value string) error {
		t.anonymousPools.Add(key, value)
		return nil
	}
	return []records.StoredTable{{Table: &t.devices, Restore: restoreDevice}, {Table: &t.claims, Restore: restoreClaim}, {Table: &t.anonymousPools, Restore: restorePool}}
}

func (t *uuidTracker) ListContainers() []records.Container {
	return []records.Container{
		&t.devices, &t.devicesByPool, &t.anonymousPools, &t.claims, &t.claimsByUUID, &t.claimsByParent, &t.awaitingClaims,
		&t.holdCounts, &t.nameCounts, &t.masks, &t.limitedResources,
	}
}

func (t *uuidTracker) putPool(body *action.PutPool) {
	t.devices.BeginSweep()
	hadUUIDs := t.devicesByPool.Count(body.Name) > 0 || t.anonymousPools.Find(body.Name) != 0 && !t.isAnonymous(body.Name)
	for _, name := range body.DroppedDevices {
		t.removeDevice(body.Name, name)
	}
	listedCount := 0
	for index := range body.Devices {
		if device := &body.Devices[index]; device.UUID != "" {
			t.putDevice(body, device)
			listedCount++
		} else if body.Partial {
			t.removeDevice(body.Name, device.Name)
		}
	}
	t.identifyAwaitingEntries(body)
	if !body.Partial && t.devicesByPool.Count(body.Name) != listedCount {
		t.removeUnmarkedDevices(body.Name)
	}
	// The tracker does not count the other devices, so a partial body that lists none cannot make a pool anonymous or empty.
	switch hasUUIDs := t.devicesByPool.Count(body.Name) > 0; {
	case !hasUUIDs && hadUUIDs:
		t.anonymousPools.Put(body.Name, recordedPool)
	case !hasUUIDs && len(body.Devices) > 0:
		t.anonymousPools.Put(body.Name, "")
	case !body.Partial || listedCount > 0:
		t.anonymousPools.RemoveKey(body.Name)
	}
	if !hadUUIDs && listedCount > 0 {
		for _, claim := range t.host.ListClaims(body.Name) {
			t.putClaim(claim)
		}
	}
}

func (t *uuidTracker) isAnonymous(pool string) bool {
	record := t.anonymousPools.Find(pool)
	return record != 0 && t.anonymousPools.GetValue(record) != recordedPool
}

func (t *uuidTracker) removeUnmarkedDevices(pool string) {
	for record := range t.devicesByPool.All(pool) {
		if !t.devices.IsMarked(record) {
			t.devicesByPool.Remove(pool, record)
			t.devices.Remove(record)
		}
	}
}

func (t *uuidTracker) removeDevice(pool, device string) {
	if record := t.devices.Find(t.key.Reset().WriteStrings(pool, device).String()); record != 0 {
		t.devicesByPool.Remove(pool, record)
		t.devices.Remove(record)
	}
}

func (t *uuidTracker) putDevice(pool *action.PutPool, device *action.Device) {
	stored := uuidDevice{uuid: device.UUID, isShareable: device.Shareable}
	if t.Settings.Has(feature.PartitionParents) {
		stored.hasCounters = len(device.Consumes) > 0
		if device.ParentUUID != device.UUID {
			stored.parent = device.ParentUUID
		}
	}
	if device.Shareable {
		stored.capacity = device.Capacity
	}
	for _, capacity := range stored.capacity {
		if unit, found := pool.Units.Get(capacity.Name); found {
			stored.units = append(stored.units, action.Label{Key: capacity.Name, Value: unit})
		}
	}
	key := t.key.Reset().WriteStrings(pool.Name, device.Name).String()
	former := t.devices.Find(key)
	if record, isChanged := t.devices.Put(key, writeUUIDDevice(t.value.Reset(), &stored)); isChanged {
		t.devicesByPool.Add(pool.Name, record)
		if former != 0 {
			t.devicesByPool.Remove(pool.Name, former)
		}
		if stored.parent != "" {
			t.completeHolds(&stored)
		}
	}
}

// identifyAwaitingEntries gives the entries that await a UUID the one that pool has just published.
func (t *uuidTracker) identifyAwaitingEntries(pool *action.PutPool) {
	for index := range pool.Devices {
		if pool.Devices[index].UUID == "" {
			continue
		}
		for record := range t.awaitingClaims.All(t.key.Reset().WriteStrings(pool.Name, pool.Devices[index].Name).String()) {
			claim := t.getClaim(record)
			for holdIndex := range claim.holds {
				t.identifyHold(&claim.holds[holdIndex])
			}
			t.countHolds(record, -1)
			t.countHolds(t.claims.Rewrite(record, t.encodeClaim(&claim)), 1)
		}
	}
}

// identifyHold freezes the published device of a hold that awaits its UUID, if that has one.
func (t *uuidTracker) identifyHold(hold *uuidHold) {
	if device := t.devices.Find(t.key.Reset().WriteStrings(hold.pool, hold.device).String()); device != 0 && hold.uuid == "" {
		reader := records.NewReader(t.devices.GetValue(device))
		published := readUUIDDevice(&reader)
		published.isShareable = published.isShareable && hold.isShareable
		hold.uuidDevice = published
		hold.stamp = t.stamp
	}
}

// isIgnored reports whether an allocate leaves the tracker as it is.
func (t *uuidTracker) isIgnored(body *action.Allocate) bool {
	for index := range body.Devices {
		if pool := body.Devices[index].Pool; (index == 0 || pool != body.Devices[index-1].Pool) && !t.isAnonymous(pool) {
			return false
		}
	}
	return len(t.pinnedHolds) == 0 && (t.claims.Len() == 0 || t.claims.Find(body.Claim) == 0)
}

// putClaim keeps the holds of the entries that are restated, and gives any other entry the UUID that is published now.
// An entry without one awaits it, unless its pool is anonymous.
func (t *uuidTracker) putClaim(body *action.Allocate) {
	record, claim := t.claims.Find(body.Claim), uuidClaim{namespace: body.Namespace, name: body.Name}
	var formerHolds map[string][]uuidHold
	if record != 0 {
		claim = t.getClaim(record)
		formerHolds = map[string][]uuidHold{}
		for _, hold := range claim.holds {
			key := new(records.Writer).WriteStrings(hold.pool, hold.device).WriteAmounts(hold.amounts).String()
			formerHolds[key] = append(formerHolds[key], hold)
		}
		for _, holds := range formerHolds {
			slices.SortStableFunc(holds, func(a, b uuidHold) int {
				// Those that await their UUID come last.
				return cmp.Or(cmp.Compare(min(len(b.uuid), 1), min(len(a.uuid), 1)), t.CompareStamps(a.stamp, b.stamp))
			})
		}
		claim.holds = nil
	}
	var added []action.Entry
	for _, entry := range body.Devices {
		if entry.Admin {
			continue
		}
		if key := t.key.Reset().WriteStrings(entry.Pool, entry.Device).WriteAmounts(entry.Amounts).String(); len(formerHolds[key]) > 0 {
			claim.holds = append(claim.holds, formerHolds[key][0])
			formerHolds[strings.Clone(key)] = formerHolds[key][1:]
		} else {
			added = append(added, entry)
		}
	}
	claim.holds = t.appendHolds(claim.holds, added, formerHolds)
	if record != 0 && t.encodeClaim(&claim) == t.claims.GetValue(record) {
		t.claims.Mark(record)
		return
	}
	t.removeClaim(body.Claim)
	if len(claim.holds) > 0 {
		t.countHolds(t.claims.Add(body.Claim, t.encodeClaim(&claim)), 1)
	}
}

// appendHolds appends the holds of new entries. One that replaces a dropped hold on its device, as a resized share does,
// keeps the frozen UUID even if the device is no longer published with it.
func (t *uuidTracker) appendHolds(holds []uuidHold, added []action.Entry, dropped map[string][]uuidHold) []uuidHold {
	frozen := map[[2]string]uuidHold{}
	keepOldest := func(former []uuidHold) {
		for _, hold := range former {
			key := [2]string{hold.pool, hold.device}
			if oldest, found := frozen[key]; hold.uuid != "" && (!found || compareHolds(hold, oldest) < 0) {
				frozen[key] = hold
			}
		}
	}
	keepOldest(t.pinnedHolds)
	for _, equal := range dropped {
		keepOldest(equal)
	}
	for _, entry := range added {
		hold := uuidHold{entry.Pool, entry.Device, entry.Amounts, t.stamp, uuidDevice{isShareable: !entry.Exclusive}}
		t.identifyHold(&hold)
		former, found := frozen[[2]string{entry.Pool, entry.Device}]
		if found && former.uuid != hold.uuid {
			hold.uuidDevice = former.uuidDevice
			hold.isShareable = former.isShareable && !entry.Exclusive
		}
		if found || !t.isAnonymous(entry.Pool) {
			holds = append(holds, hold)
		}
	}
	return holds
}

// compareHolds orders the holds of one device by age, and then by all that they froze.
func compareHolds(a, b uuidHold) int {
	return cmp.Or(cmp.Compare(a.stamp, b.stamp),
		cmp.Compare(writeUUIDDevice(new(records.Writer), &a.uuidDevice), writeUUIDDevice(new(records.Writer), &b.uuidDevice)))
}

func (t *uuidTracker) removeClaim(id string) {
	if record := t.claims.Find(id); record != 0 {
		t.countHolds(record, -1)
		t.claims.Remove(record)
	}
}

// countHolds adds the holds of a claim to the indexes if delta is 1, and removes them if it is -1.
func (t *uuidTracker) countHolds(record handle, delta int64) {
	holds := t.getClaim(record).holds
	slices.SortFunc(holds, func(a, b uuidHold) int {
		return cmp.Or(cmp.Compare(a.uuid, b.uuid), cmp.Compare(a.pool, b.pool), cmp.Compare(a.device, b.device))
	})
	updateIndex := (*records.Multimap).Add
	if delta < 0 {
		updateIndex = (*records.Multimap).Remove
	}
	t.indexParents(record, holds, updateIndex)
	for index, hold := range holds {
		if hold.uuid == "" {
			if index == 0 || holds[index-1].pool != hold.pool || holds[index-1].device != hold.device {
				updateIndex(&t.awaitingClaims, t.key.Reset().WriteStrings(hold.pool, hold.device).String(), record)
			}
			continue
		}
		if index == 0 || holds[index-1].uuid != hold.uuid {
			t.changes.Touch(hold.uuid, struct{}{})
			updateIndex(&t.claimsByUUID, hold.uuid, record)
		}
		if t.holdCounts.Add(t.key.Reset().WriteStrings(hold.uuid, hold.pool, hold.device).String(), delta) == max(delta, 0) {
			t.nameCounts.Add(hold.uuid, delta)
		}
	}
}
