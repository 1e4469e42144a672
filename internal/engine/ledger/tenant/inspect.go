package tenant

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// This file has what own rules and the router need of the stage. Every message must have been applied.

// ReadEntries appends the entries of a live claim.
func (r *Records) ReadEntries(claim store.Handle, read *rules.Object) {
	for entry := range r.IterateEntries(claim) {
		_, amounts := entry.GetHolder(0)
		read.Entries = append(read.Entries,
			action.Entry{Pool: r.directory.GetPoolName(entry.GetPool()), Device: entry.GetDevice(), Amounts: amounts.Unpack(), Admin: entry.IsAdmin()})
	}
}

// MatchEntries reports whether a live claim has exactly entries, stored in that order. It does not allocate.
func (r *Records) MatchEntries(claim store.Handle, entries []action.Entry, packer *amount.Packer) bool {
	remainingCount := len(entries)
	for stored := range r.IterateEntries(claim) {
		if remainingCount == 0 {
			return false
		}
		remainingCount--
		stated := &entries[remainingCount]
		if stated.Pool != r.directory.GetPoolName(stored.GetPool()) ||
			getContent(stored.record) != (entryContent{stated.Device, packer.Pack(stated.Amounts), stored.GetPool(), stated.Admin}) {
			return false
		}
	}
	return remainingCount == 0
}

// GetQuotaLimits returns the limits of the tenant at index.
func (s *State) GetQuotaLimits(index uint32) action.Amounts {
	return amount.Packed(s.tenants[index].quota.limits.String()).Unpack()
}
