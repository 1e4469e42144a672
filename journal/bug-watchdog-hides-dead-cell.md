# One cell's watchdog hid the loss of another

**Found by** a review of the documents (by a model).

**How it showed.** Two cells had one configuration. After one was killed, Alertmanager showed the same single watchdog as before.

**Cause.** Only configured labels told the watchdogs apart, and a fleet with one configuration cannot vary those. Nodes with equal names shared
`PlimsollNoQuorum` too.

**Fix.** Both have the label `plimsoll_cell` with the cell's name. The watchdog of a cell without a name has its ID. The webhook messages of a node have the field `cell`.

**Tests.** `TestCellsWithEqualLabelsHaveDistinctAlerts`.

**Cost.** The label sets change once, at the upgrade.
