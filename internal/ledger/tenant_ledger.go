package ledger

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// tenantLedger is a worker of the second stage. It keeps the pods, claims and quotas of its shard's tenants.
type tenantLedger struct {
	accountant
	// tenantRecords and shard are those of the current operation's tenant.
	*tenantRecords
	shard   uint32
	charges outbox[charge]
	diff    entryDiff
}

func (t *tenantLedger) selectTenant(index uint32) {
	t.shard = getShard(index, len(t.records))
	t.tenantRecords = &t.records[t.shard]
}

func (t *tenantLedger) applyOperations(operations []operation, entryPools []uint32) {
	for index := range operations {
		if index%prefetchWindow == 0 {
			t.prefetchOperations(getWindow(operations, index))
		}
		current := &operations[index]
		if current.actionIndex != t.actionIndex {
			t.finishAction()
			t.actionIndex = current.actionIndex
		}
		t.selectTenant(current.tenant)
		t.isRemovalOnly = current.body == nil && !t.isSnapshotBatch
		switch current.kind {
		case action.KindBind:
			t.bindPod(current, t.packer.pack(current.body.(*action.Bind).Requests))
		case action.KindUnbind:
			t.removePod(current)
		case action.KindAllocate:
			entries := current.body.(*action.Allocate).Devices
			t.allocateClaim(current, entries, entryPools[current.target:][:len(entries)])
		case action.KindRelease:
			t.releaseClaim(current)
		default:
			t.putQuota(current.tenant, current.body.(*action.PutQuota))
		}
	}
	t.finishAction()
}

func (t *tenantLedger) finishAction() {
	t.judgeCounters()
	t.buildResults()
	t.settleCounters()
}

func (t *tenantLedger) getRecordHandle(kind objectKind, source *operation) *store.Handle {
	return &t.getObject(kind, source.object).record
}

func (t *tenantLedger) putQuota(index uint32, body *action.PutQuota) {
	target := t.tenants.Get(index)
	if target.quota = nil; len(body.Limits) > 0 {
		target.quota = cloneBody(body)
	}
	t.publishLimits(counterScope{kind: quotaCounter, target: index}, body.Limits)
}

func (t *tenantLedger) bindPod(source *operation, requests packedAmounts) {
	isOnNode := false
	if handle := *t.getRecordHandle(podKind, source); handle != 0 {
		before := t.pods.Get(handle)
		if isOnNode = before.Header.node == source.target; isOnNode && packedAmounts(before.Value()) == requests {
			return
		}
		t.removePod(source)
	}
	ref := t.addPod(source, t.getAction().Version, requests)
	t.sendCharge(source, charge{kind: action.KindBind, isRestated: isOnNode, target: source.target, record: ref})
}

// addPod stores a pod and charges its tenant's quota.
func (t *tenantLedger) addPod(source *operation, version int64, requests packedAmounts) recordRef {
	header := podRecord{versionHigh: uint32(version >> 32), versionLow: uint32(version), ordinal: source.ordinal, pod: source.object, node: source.target}
	handle := t.pods.Add(header, "", string(requests))
	*t.getRecordHandle(podKind, source) = handle
	if source.tenant != noTenant {
		added := holder{version: version, ordinal: source.ordinal, slot: t.tenants.Get(source.tenant).pods.add(handle)}
		t.pods.Get(handle).Header.tenantSlot = added.slot
		t.addCharges(counterScope{kind: quotaCounter, target: source.tenant}, requests, added)
	}
	return recordRef{t.shard, handle}
}

func (t *tenantLedger) removePod(source *operation) {
	handle := t.getRecordHandle(podKind, source)
	ref, header := recordRef{t.shard, *handle}, &t.pods.Get(*handle).Header
	if source.tenant != noTenant {
		removed, requests := t.getPodHolder(ref, header.tenantSlot)
		t.removeCharges(counterScope{kind: quotaCounter, target: source.tenant}, requests, removed)
		t.tenants.Get(source.tenant).pods.remove(header.tenantSlot)
	}
	t.sendCharge(source, charge{kind: action.KindUnbind, target: header.node, record: ref})
	t.pods.Delete(*handle)
	*handle = 0
}

// sendCharge tags a charge with the position of its source and sends it to the owner of its target.
func (t *tenantLedger) sendCharge(source *operation, message charge) {
	message.position, message.isRemovalOnly = source.position, t.isRemovalOnly
	t.charges.send(message.target, message)
}
