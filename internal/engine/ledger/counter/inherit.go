package counter

import "github.com/to-harbor/plimsoll/internal/engine/ledger/amount"

// PrepareRename must precede moving a charge from oldName to newName before the new limits are published. It gives newName
// the baseline of oldName, unless it has one.
func (u *Updater) PrepareRename(scope Scope, table *Table, oldName, newName string, unitChange amount.UnitChange) {
	index := u.ensureRow(table, 0, newName)
	// Otherwise AddCharges would not record a charge that fits the former limit.
	u.touchLimit(scope, table, index)
	if oldIndex, found := table.rows.Find(oldName); found && !table.rows.Get(index).hasBaseline {
		former, renamed := table.rows.Get(oldIndex), table.rows.Get(index)
		renamed.baseline, renamed.hasBaseline = unitChange.ConvertAmount(former.getBaseline()), former.hasBaseline
	}
}
