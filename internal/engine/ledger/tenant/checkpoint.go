package tenant

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// Frozen is an immutable view of the tenant ledgers.
type Frozen struct {
	// entries has one element for each shard.
	entries []*store.View[entryRecord]
	quotas  []frozenQuota
}

type frozenQuota struct {
	quota
	tenant string
}

// Freeze returns a view, which is valid while batch.Context.HasViews is set.
func (s *State) Freeze() *Frozen {
	frozen := &Frozen{}
	for index := range s.records.shards {
		frozen.entries = append(frozen.entries, s.records.shards[index].entries.Freeze())
	}
	for index := range s.tenants {
		if stored := s.tenants[index].quota; !stored.limits.IsEmpty() {
			frozen.quotas = append(frozen.quotas, frozenQuota{stored, s.records.directory.GetTenantName(uint32(index))})
		}
	}
	return frozen
}

// WriteDefinitions writes the quotas.
func (f *Frozen) WriteDefinitions(w *format.Writer) {
	for _, written := range f.quotas {
		w.WriteDefinition(&action.PutQuota{Tenant: written.tenant, Limits: amount.Packed(written.limits.String()).Unpack(), Units: written.units.Unpack()})
	}
}

// WriteEntry writes the fields that ReadEntry reads.
func (f *Frozen) WriteEntry(w *format.Writer, ref batch.RecordRef) {
	record := f.entries[ref.Shard].Get(ref.Handle)
	w.WriteIntegers(int64(record.Header.claim), record.Header.origin.GetStamp(), int64(record.Header.origin.Ordinal))
	w.WriteFlags(Entry{record}.IsAdmin(), Entry{record}.IsExclusive())
	w.WriteStrings(record.Key())
	w.WriteAmounts(amount.Packed(record.Value()))
}

// RestorePod charges a pod that the router has restored. The worker must serve all shards.
func (w *Worker) RestorePod(pod store.Handle) {
	tenantCount, _, _ := w.directory.CountSlots()
	w.state.Grow(tenantCount)
	w.counterUpdater.Flags = 0
	w.addPod(pod)
	w.finishAction()
}

// ReadEntry restores an entry in the pool at index, unless it is invalid. The worker must serve all shards.
func (w *Worker) ReadEntry(r *format.Reader, objects *router.Loader, pool uint32) (ref batch.RecordRef, isValid bool) {
	header := entryRecord{claim: objects.ReadLiveObject(router.Claim), origin: batch.NewOrigin(r.ReadStamp(), r.ReadUint32()), pool: pool}
	flags := newEntryFlags(r.ReadFlag(), r.ReadFlag())
	deviceName, amounts := r.ReadString(), r.ReadAmounts()
	if r.GetError() != nil {
		return ref, false
	}
	if flags&adminFlag != 0 {
		objects.RestoreAdminEntry(header.claim)
	}
	w.selectTenant(w.directory.GetTenant(router.Claim, header.claim))
	return w.addEntry(header, flags, deviceName, amounts), true
}
