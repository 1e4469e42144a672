package tenant

import (
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var claimChecks = rules.SelectChecks[rules.ClaimView]()

// allocateClaim makes entries, whose pools have the indexes pools, the entries of a claim.
func (w *Worker) allocateClaim(source *batch.Operation, entries []action.Entry, pools []uint32) {
	var isKept []bool
	if *w.directory.GetFirstEntry(source.Object) != 0 {
		isKept = w.dropUnlistedEntries(source, entries, pools)
	}
	for index := range entries {
		if isKept != nil && isKept[index] {
			continue
		}
		entry := &entries[index]
		header := entryRecord{origin: batch.NewOrigin(w.Reporter.GetCurrentStamp(), source.Ordinal+uint32(index)), claim: source.Object, pool: pools[index]}
		ref := w.addEntry(header, newEntryFlags(entry.Admin, entry.Exclusive), entry.Device, w.packer.Pack(entry.Amounts))
		w.sendCharge(source, batch.Charge{Kind: batch.Allocate, Target: header.pool, Record: ref})
	}
	// Only a transaction can change a claim twice, and it ends with a batch.FinishClaim.
	if !w.isTransaction(source) {
		w.evaluateClaim(source)
	}
}

// addEntry stores an entry in the selected shard, at the start of its claim's list.
func (w *Worker) addEntry(header entryRecord, flags uint8, deviceName string, amounts amount.Packed) batch.RecordRef {
	first := w.directory.GetFirstEntry(header.claim)
	header.next = *first
	*first = w.shard.entries.Add(header, deviceName, string(amounts))
	record := w.shard.entries.Get(*first)
	record.Flags = flags
	w.counterUpdater.ByteDelta += record.CountBytes() + entrySlotBytes
	return batch.RecordRef{Shard: w.shardIndex, Handle: *first}
}

func (w *Worker) deleteEntry(handle store.Handle) {
	w.shard.entries.Delete(handle)
	w.counterUpdater.ByteDelta -= w.shard.entries.Get(handle).CountBytes() + entrySlotBytes
}

func (w *Worker) releaseClaim(source *batch.Operation) {
	if mask := w.shard.claimMasks[source.Object]; mask != 0 {
		report.Remove[rules.ClaimView](&w.Reporter, claimChecks, &claimView{records: &w.state.records, claim: source.Object}, mask)
		delete(w.shard.claimMasks, source.Object)
	}
	first := w.directory.GetFirstEntry(source.Object)
	for handle := *first; handle != 0; handle = w.shard.entries.Get(handle).Header.next {
		w.removeEntry(source, handle)
	}
	*first = 0
}

func (w *Worker) removeEntry(source *batch.Operation, handle store.Handle) {
	header := &w.shard.entries.Get(handle).Header
	w.sendCharge(source, batch.Charge{Kind: batch.Release, Target: header.pool, Record: batch.RecordRef{Shard: w.shardIndex, Handle: handle}})
	w.deleteEntry(handle)
}

// adoptClaim moves a claim from the shard of router.NoTenant, which is idle, to that of its new tenant.
func (w *Worker) adoptClaim(source *batch.Operation) {
	orphan := store.Handle(source.Target)
	w.selectTenant(router.NoTenant)
	mask := w.shard.claimMasks[orphan]
	delete(w.shard.claimMasks, orphan)
	for handle := *w.directory.GetFirstEntry(orphan); handle != 0; {
		w.selectTenant(router.NoTenant)
		record := w.shard.entries.Get(handle)
		w.deleteEntry(handle)
		handle = record.Header.next

		w.selectTenant(source.Tenant)
		header := record.Header
		header.claim = source.Object
		ref := w.addEntry(header, record.Flags, record.Key(), amount.Packed(record.Value()))
		w.sendCharge(source, batch.Charge{Kind: batch.AdoptClaim, Target: header.pool, Record: ref})
	}
	w.selectTenant(source.Tenant)
	if mask != 0 {
		store.Put(&w.shard.claimMasks, source.Object, mask)
	}
	// A transaction or a snapshot evaluates the claim at its end.
	if _, isPlain := w.Reporter.GetAction().Body.(*action.PutNamespace); isPlain {
		w.evaluateClaim(source)
	}
}

func (w *Worker) evaluateClaim(source *batch.Operation) {
	w.claimView = claimView{records: &w.state.records, claim: source.Object}
	if len(w.Reporter.Actions) > 0 {
		w.claimView.stamp = w.Reporter.GetCurrentStamp()
	}
	before := w.shard.claimMasks[source.Object]
	mask := before
	report.Evaluate[rules.ClaimView](&w.Reporter, claimChecks, &w.claimView, &mask)
	if mask != 0 {
		store.Put(&w.shard.claimMasks, source.Object, mask)
	} else if before != 0 {
		delete(w.shard.claimMasks, source.Object)
	}
}

// claimView implements rules.ClaimView.
type claimView struct {
	records *Records
	claim   store.Handle
	// stamp is that of the current action, or 0 if there is none.
	stamp batch.Stamp
}

func (v *claimView) GetSubject() api.Subject { return rules.GetObjectSubject(v.GetClaim()) }

func (v *claimView) AppendTenants(tenants []string) []string { return tenants }

func (v *claimView) GetClaim() api.Holder {
	return v.records.directory.DescribeObject(router.Claim, v.claim)
}

func (v *claimView) HasTenant() bool {
	return v.records.directory.GetTenant(router.Claim, v.claim) != router.NoTenant
}

func (v *claimView) HasAdminEntry() bool {
	for entry := range v.records.IterateEntries(v.claim) {
		if entry.IsAdmin() {
			return true
		}
	}
	return false
}

func (v *claimView) FindNewAdminEntry() (pool, device string, found bool) {
	var last *store.Record[entryRecord]
	for entry := range v.records.IterateEntries(v.claim) {
		if entry.IsAdmin() && entry.GetStamp() == v.stamp && (last == nil || entry.record.Header.origin.Ordinal > last.Header.origin.Ordinal) {
			last = entry.record
		}
	}
	if last == nil {
		return "", "", false
	}
	return v.records.directory.GetPoolName(last.Header.pool), strings.Clone(last.Key()), true
}
