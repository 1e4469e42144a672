package tenant

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// This file has what own rules need of the stage. Every message must have been applied.

// ReadEntries appends the entries of a live claim.
func (r *Records) ReadEntries(claim store.Handle, read *rules.Object) {
	for entry := range r.IterateEntries(claim) {
		_, amounts := entry.GetHolder(0)
		read.Entries = append(read.Entries,
			action.Entry{Pool: r.directory.GetPoolName(entry.GetPool()), Device: entry.GetDevice(), Amounts: amounts.Unpack(), Admin: entry.IsAdmin()})
	}
}
