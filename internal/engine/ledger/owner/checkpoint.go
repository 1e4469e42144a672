package owner

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/tenant"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Frozen is an immutable view of the counter owners.
type Frozen struct {
	// These share their tables with the live rows. A pool copies them before it changes one, and those of a node are not read.
	nodes         []node
	pools         []pool
	foreignWrites map[counter.Scope]foreignWrite
	uncheckedPods []uncheckedPod
}

type uncheckedPod struct {
	handle store.Handle
	names  nameList
}

// Freeze returns a view, which is valid while batch.Context.HasViews is set.
func (s *State) Freeze() *Frozen {
	frozen := &Frozen{slices.Clone(s.nodes), slices.Clone(s.pools), map[counter.Scope]foreignWrite{}, nil}
	for index := range s.shards {
		maps.Copy(frozen.foreignWrites, s.shards[index].foreignWrites)
		for pod, names := range s.shards[index].uncheckedPods {
			frozen.uncheckedPods = append(frozen.uncheckedPods, uncheckedPod{pod, names})
		}
	}
	return frozen
}

// WriteMarks writes the foreign writes of nodes and pools, the replacements and withdrawn limits of nodes, and the unchecked requests.
func (f *Frozen) WriteMarks(w *format.Writer, names *router.Frozen) {
	compareScopes := func(a, b counter.Scope) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Target, b.Target))
	}
	for _, scope := range slices.SortedFunc(maps.Keys(f.foreignWrites), compareScopes) {
		w.StartRecord(format.TagForeignInventory)
		if scope.IsInPool() {
			w.WriteStrings("", names.GetPoolName(scope.Target))
		} else {
			w.WriteStrings(names.GetNodeName(scope.Target), "")
		}
		w.WriteStrings(f.foreignWrites[scope].owner)
	}
	f.writeReplacements(w, names)
	f.writeWithdrawnLimits(w, names)
	slices.SortFunc(f.uncheckedPods, func(a, b uncheckedPod) int { return cmp.Compare(a.handle, b.handle) })
	for _, pod := range f.uncheckedPods {
		id := names.GetPodID(pod.handle)
		for _, name := range pod.names.decode() {
			w.StartRecord(format.TagUncheckedRequest)
			w.WriteStrings(id, name)
		}
	}
}

// WriteDefinitions writes the nodes.
func (f *Frozen) WriteDefinitions(w *format.Writer, names *router.Frozen) {
	for index := range f.nodes {
		if written := &f.nodes[index]; written.isKnown {
			w.WriteDefinition(written.getBody(names.GetNodeName(uint32(index))))
		}
	}
}

// WriteDeletions writes the deletions of the nodes that are still in force.
func (f *Frozen) WriteDeletions(w *format.Writer, names *router.Frozen) {
	for index := range f.nodes {
		if f.nodes[index].isDeleted {
			w.WriteDefinition(&action.DeleteNode{Name: names.GetNodeName(uint32(index))})
		}
	}
}

// WritePools writes each pool with its counters, devices and entries.
func (f *Frozen) WritePools(w *format.Writer, names *router.Frozen, records *tenant.Frozen) {
	writeEntry := func(entry *poolEntry) {
		w.StartRecord(format.TagEntry)
		w.WriteIntegers(int64(entry.state))
		records.WriteEntry(w, entry.record)
	}
	for index := range f.pools {
		written := &f.pools[index]
		if !written.isKnown && written.entries.Len() == 0 {
			continue
		}
		w.StartRecord(format.TagPool)
		w.WriteStrings(names.GetPoolName(uint32(index)), written.tenant.String(), written.node.String())
		w.WriteFlags(written.isKnown, written.isDeleted, written.isAwaited)
		for _, unit := range written.units.Elements() {
			w.WriteStrings(unit.Key.String(), unit.Value.String())
		}
		w.WriteStrings("")
		written.counters.WriteCounters(w)
		for _, name := range slices.Sorted(maps.Keys(written.formerCosts.GetMap())) {
			w.StartRecord(format.TagFormerCost)
			w.WriteStrings(name)
			w.WriteAmounts(written.formerCosts.GetMap()[name])
		}
		for _, name := range slices.Sorted(maps.Keys(written.pendingRenames.GetMap())) {
			pending, tag := written.pendingRenames.GetMap()[name], format.TagPendingRename
			if pending.isStepwise {
				tag = format.TagStepwiseRename
			}
			w.StartRecord(tag)
			w.WriteStrings(name, pending.newName)
		}
		if written.isProvisional {
			w.StartRecord(format.TagProvisionalPool)
		}
		for _, entry := range written.entries.All() {
			if entry.state == entryAdmin {
				writeEntry(entry)
			}
		}
		for deviceIndex, current := range written.devices.All() {
			written.writeDevice(w, deviceIndex)
			current.getCounters().WriteCounters(w)
			for slot := range written.iterateEntries(current) {
				if amounts, found := written.convertedShares.GetMap()[slot]; found {
					w.StartRecord(format.TagConvertedShare)
					w.WriteAmounts(amounts)
				}
				writeEntry(written.entries.Get(slot))
			}
		}
	}
}

func (p *pool) writeDevice(w *format.Writer, index uint32) {
	written := p.devices.Get(index)
	w.StartRecord(format.TagDevice)
	w.WriteStrings(p.devices.Name(index))
	w.WriteAmounts(written.consumes.get())
	w.WriteFlags(written.isListed, written.isShareable, written.holdCount > 0)
	if written.holdCount == 0 {
		return
	}
	w.WriteAmounts(written.frozen.get())
	w.WriteIntegers(written.heldStamp, int64(written.heldOrdinal))
	if written.inference != rules.NoRename {
		w.StartRecord(format.TagInheritedCharge)
		w.WriteIntegers(int64(written.inference))
	}
	for _, republish := range p.republishes.GetMap()[index] {
		w.StartRecord(format.TagRepublish)
		w.WriteRepublish(&republish.Republish)
		w.WriteStrings(republish.counter)
	}
	for _, rename := range p.capacityRenames.GetMap()[index] {
		w.StartRecord(format.TagCapacityRename)
		w.WriteStrings(rename.From.Name, rename.To.Name)
		w.WriteIntegers(rename.From.Value, rename.To.Value)
	}
}

// Loader restores the pods and the pools. Its workers must serve all shards, for a batch.Restore.
type Loader struct {
	worker  *Worker
	tenants *tenant.Worker
	objects *router.Loader
	reader  *format.Reader
	// scope is the pool or device of the newest such record. It is in no pool once that has ended.
	scope counter.Scope
	// heldDevice is what the record of that device says of its holds, until the first of them is restored.
	heldDevice *heldDevice
	// convertedShare belongs to the next entry.
	convertedShare amount.Packed
	// uncheckedNames collects the consecutive unchecked requests of uncheckedPod.
	uncheckedPod   store.Handle
	uncheckedNames []string
}

type heldDevice struct {
	frozen      amount.Packed
	heldStamp   batch.Stamp
	heldOrdinal uint32
	republishes []deviceRepublish
}

// NewLoader returns a loader that reads from reader.
func (w *Worker) NewLoader(reader *format.Reader, objects *router.Loader, tenants *tenant.Worker) *Loader {
	return &Loader{worker: w, tenants: tenants, objects: objects, reader: reader}
}

// ReadRecord restores a record, and reports whether its tag is one of the stage's. It must be offered every tag.
func (l *Loader) ReadRecord(tag format.Tag) bool {
	l.worker.counterUpdater.Flags = 0
	if tag != format.TagUncheckedRequest {
		l.storeUncheckedNames()
	}
	if tag == format.TagDevice || tag == format.TagCounter || tag == format.TagEntry || tag == format.TagConvertedShare || tag == format.TagRepublish ||
		tag == format.TagFormerCost || tag == format.TagPendingRename || tag == format.TagCapacityRename ||
		tag == format.TagStepwiseRename || tag == format.TagInheritedCharge || tag == format.TagProvisionalPool {
		l.readPoolMember(tag)
		return true
	}
	// Baselines must not be finalized before all charges of their pool are restored.
	if l.scope.IsInPool() {
		l.worker.finishAction()
		l.scope = counter.Scope{}
	}
	switch tag {
	case format.TagPod:
		if pod := l.objects.ReadPod(); l.reader.GetError() == nil {
			l.tenants.RestorePod(pod)
			l.growRows()
			l.worker.addPod(batch.RecordRef{Handle: pod}, batch.Restated)
			l.worker.finishAction()
		}
	case format.TagPool:
		l.readPool()
	case format.TagForeignInventory:
		l.readForeignWrite()
	case format.TagReplacedNode:
		l.readReplacement()
	case format.TagWithdrawnLimits:
		l.readWithdrawnLimits()
	case format.TagUncheckedRequest:
		l.readUncheckedRequest()
	default:
		return false
	}
	return true
}

func (l *Loader) readForeignWrite() {
	subject := api.Subject{Node: l.reader.ReadString(), Pool: l.reader.ReadString()}
	if scope, found := l.worker.findScope(subject); found {
		store.Put(l.worker.getForeignWrites(scope), scope, foreignWrite{owner: l.reader.ReadCopy()})
	} else {
		l.reader.Fail("a foreign write refers to the unknown node %q or pool %q", subject.Node, subject.Pool)
	}
}

func (l *Loader) readUncheckedRequest() {
	id, name := l.reader.ReadCopy(), l.reader.ReadCopy()
	pod := l.worker.directory.FindLiveObject(router.Pod, id)
	if pod == 0 {
		l.reader.Fail("pod %q of an unchecked request is not live", id)
		return
	}
	if pod != l.uncheckedPod {
		l.storeUncheckedNames()
	}
	l.uncheckedPod, l.uncheckedNames = pod, append(l.uncheckedNames, name)
}

func (l *Loader) storeUncheckedNames() {
	if len(l.uncheckedNames) > 0 {
		l.worker.putUncheckedNames(l.uncheckedPod, append(l.worker.takeUncheckedNames(l.uncheckedPod), l.uncheckedNames...))
		l.uncheckedNames = l.uncheckedNames[:0]
	}
}

func (l *Loader) growRows() {
	_, nodeCount, poolCount := l.worker.directory.CountSlots()
	l.worker.Grow(nodeCount, poolCount)
}

func (l *Loader) readPool() {
	w, r := l.worker, l.reader
	index := l.objects.ReadNewPool()
	l.growRows()
	if r.GetError() != nil {
		return
	}
	l.scope = getPoolScope(index)
	restored := &w.pools[index]
	w.setDedication(l.scope, &restored.tenant, r.ReadString())
	nodeName := r.ReadString()
	restored.isKnown = r.ReadFlag()
	restored.isDeleted = r.ReadFlag()
	restored.isAwaited = r.ReadFlag()
	var units action.Units
	for name := r.ReadString(); name != ""; name = r.ReadString() {
		units = append(units, action.Label{Key: name, Value: r.ReadString()})
	}
	w.setHeader(restored, nodeName, units)
	w.emptiedPools = append(w.emptiedPools, index)
}

func (l *Loader) readPoolMember(tag format.Tag) {
	switch {
	case !l.scope.IsInPool():
		l.reader.Fail("record with tag %d does not follow a pool", tag)
	case tag == format.TagConvertedShare:
		l.convertedShare = amount.Packed(strings.Clone(string(l.reader.ReadAmounts())))
	case (tag == format.TagRepublish || tag == format.TagInheritedCharge) && (l.heldDevice == nil || l.scope.Kind != rules.DeviceCounter):
		l.reader.Fail("record with tag %d does not follow a held device", tag)
	case tag == format.TagInheritedCharge:
		target := &l.worker.pools[l.scope.Target]
		l.worker.setInference(target, target.devices.Get(l.scope.Device), rules.RenameInference(l.reader.ReadBounded(uint64(rules.StepwiseRename))))
	case tag == format.TagProvisionalPool:
		l.worker.pools[l.scope.Target].isProvisional = true
	case tag == format.TagRepublish:
		l.heldDevice.republishes = append(l.heldDevice.republishes, deviceRepublish{l.reader.ReadRepublish(), l.reader.ReadCopy()})
	case tag == format.TagCapacityRename:
		l.readCapacityRename()
	case tag == format.TagEntry:
		l.readEntry()
	case !l.worker.pools[l.scope.Target].isKnown && (tag == format.TagCounter || tag == format.TagFormerCost || tag == format.TagPendingRename || tag == format.TagStepwiseRename):
		l.reader.Fail("unknown pool %q has a counter", l.worker.directory.GetPoolName(l.scope.Target))
	case tag == format.TagPendingRename || tag == format.TagStepwiseRename:
		l.worker.setPendingRename(&l.worker.pools[l.scope.Target], l.reader.ReadCopy(), pendingRename{l.reader.ReadCopy(), tag == format.TagStepwiseRename})
	case tag == format.TagFormerCost:
		l.worker.setFormerCost(&l.worker.pools[l.scope.Target], l.reader.ReadCopy(), l.reader.ReadAmounts())
	case tag == format.TagCounter && l.scope.Kind == rules.DeviceCounter:
		restored := l.worker.pools[l.scope.Target].devices.Get(l.scope.Device)
		l.worker.counterUpdater.ReadCounter(l.reader, restored.ensureCounters(l.worker.context.Heap))
	case tag == format.TagCounter:
		l.worker.counterUpdater.ReadCounter(l.reader, l.worker.GetTable(l.scope))
	default:
		l.readDevice()
	}
}

func (l *Loader) readCapacityRename() {
	var rename counter.Rename
	rename.From.Name, rename.To.Name = l.reader.ReadCopy(), l.reader.ReadCopy()
	rename.From.Value, rename.To.Value = l.reader.ReadInteger(), l.reader.ReadInteger()
	if l.scope.Kind != rules.DeviceCounter || l.heldDevice == nil || rename.From.Value == 0 {
		l.reader.Fail("the rename of capacity %q has no limit or does not follow a held device", rename.From.Name)
		return
	}
	l.worker.addCapacityRename(&l.worker.pools[l.scope.Target], l.scope.Device, rename)
}

func (l *Loader) readDevice() {
	w, r, parent := l.worker, l.reader, &l.worker.pools[l.scope.Target]
	name := r.ReadString()
	if _, found := parent.devices.Find(name); found {
		r.Fail("device %q is repeated", name)
		return
	}
	l.scope = getDeviceScope(l.scope.Target, w.ensureDevice(parent, 0, name))
	restored := parent.devices.Get(l.scope.Device)
	w.touchDevice(l.scope.Target, l.scope.Device, restored)
	w.setConsumes(parent, restored, r.ReadAmounts())
	restored.isListed = r.ReadFlag()
	restored.isShareable = r.ReadFlag()
	l.heldDevice = nil
	if r.ReadFlag() {
		l.heldDevice = &heldDevice{frozen: amount.Packed(strings.Clone(string(r.ReadAmounts()))), heldStamp: r.ReadStamp(), heldOrdinal: r.ReadUint32()}
	}
	if !parent.isKnown && (restored.isListed || l.heldDevice != nil) {
		r.Fail("device %q of an unknown pool is listed or held", name)
	}
}

func (l *Loader) readEntry() {
	w, poolIndex := l.worker, l.scope.Target
	state := entryState(l.reader.ReadBounded(uint64(entryAdmin)))
	ref, isValid := l.tenants.ReadEntry(l.reader, l.objects, poolIndex)
	if !isValid {
		return
	}
	entry := w.records.GetEntry(ref)
	if !l.isEntryConsistent(entry, state) {
		l.reader.Fail("entry on device %q of pool %q contradicts the records before it", entry.GetDevice(), w.directory.GetPoolName(poolIndex))
		return
	}
	if state == entryAdmin {
		w.addEntry(ref)
		return
	}
	parent := &w.pools[poolIndex]
	slot := parent.linkEntry(w.context.Heap, ref, l.scope.Device)
	*entry.GetOwnerSlot() = slot
	w.setConvertedShare(parent, slot, l.convertedShare)
	l.convertedShare = ""
	if !parent.tenant.IsEmpty() {
		w.countMember(getPoolScope(poolIndex), slot, 1)
	}
	if state == entryPending {
		return
	}
	if held := parent.devices.Get(l.scope.Device); held.holdCount == 0 {
		w.setCost(&held.frozen, l.heldDevice.frozen)
		held.heldStamp = l.heldDevice.heldStamp
		held.heldOrdinal = l.heldDevice.heldOrdinal
		w.setRepublishes(poolIndex, l.scope.Device, l.heldDevice.republishes)
	}
	w.chargeHold(poolIndex, slot, state)
}

// isEntryConsistent reports whether the current pool or device can have entry in state.
func (l *Loader) isEntryConsistent(entry tenant.Entry, state entryState) bool {
	if entry.IsAdmin() || state == entryAdmin {
		return entry.IsAdmin() && state == entryAdmin
	}
	devices := &l.worker.pools[l.scope.Target].devices
	if l.scope.Kind != rules.DeviceCounter || devices.Name(l.scope.Device) != entry.GetDevice() {
		return false
	}
	if state == entryPending {
		return l.heldDevice == nil && !devices.Get(l.scope.Device).isListed
	}
	return l.heldDevice != nil
}
