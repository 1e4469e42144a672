package counter

// PrepareRename must precede moving a charge from oldName to newName before the new limits are published. It gives newName
// the baseline of oldName, unless it has one.
func (u *Updater) PrepareRename(scope Scope, table *Table, oldName, newName string) {
	index := u.ensureRow(table, 0, newName)
	// Otherwise AddCharges would not record a charge that fits the former limit.
	u.touchLimit(scope, table, index)
	if oldIndex, found := table.rows.Find(oldName); found && !table.rows.Get(index).hasBaseline {
		former, renamed := table.rows.Get(oldIndex), table.rows.Get(index)
		renamed.baseline, renamed.hasBaseline = former.baseline, former.hasBaseline
	}
}
