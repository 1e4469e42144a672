# A rename with a new unit, or after an empty pool, dropped a charge

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** A republish renames a counter and omits a held device. 120 of 80 then reads `clear`.

**Cause.** `haveEqualScales` rejects the rename, and `findRenames` sees only devices that are still available.

**Fix.** A rename converts what it moves. A pool remembers the costs of the devices that it omits, on the charged counters that lose their limit or their devices, so a device that returns shows the rename. Matching counter names alone was rejected: an unrelated card would inherit the charge.

**Test.** `TestChargeOfOmittedDeviceFollowsRename` and `TestUnrelatedDevicesInheritNoChargeAfterEmptyPool` in `internal/engine/ledger`. `test/model` covers the empty pool, but has no units for pools.

**Cost.** A new checkpoint record, `former cost`, which earlier commits cannot read. It is written only while the last `put_pool` had no limit or no device for a charged counter. Each `put_pool` visits those records, and one that omits or reorders devices builds two maps of its size. Not measured. A replacement card that reuses the device names of a withdrawn one now inherits its charge after an empty pool too.
A cell that replays a log of an earlier commit with this fix keeps its stored verdicts. It disputes those that now differ, so their windows read `unchecked` and page. Logs of release 0.1.0 replay as before.
