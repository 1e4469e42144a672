# A reallocation in another namespace or with another kind of hold dropped a frozen charge

**Found by** a fixer (a model), as the remainder of [an earlier fix](bug-reallocation-drops-frozen-charge.md). An independent tester (a model) found the case with a unit.

**How it showed.** A held device is repriced to 0. One transaction releases its claim in use and allocates it in another namespace, or as `exclusive`. 120 of 80 is then `safe`, and the frozen UUID is lost too.
A share of 4 thousandths that was allocated again as 4 whole units stayed charged as 1.

**Cause.** Restating cannot change a namespace or a kind of hold, so the removal took effect, and the device lost its last hold. Restating also takes equal numbers for an unchanged share.

**Fix.** The removal waits for the claim's next `allocate` in any namespace. If it must take effect, the devices of that `allocate` are pinned across the two changes. It also takes effect for a share whose unit has become coarser.
In a finer unit the share keeps its charge, which its pod still uses. A postponed `release` is checked for `cross-tenant-write` at its own position.

**Test.** `TestReplacedHoldInUseKeepsFrozenChargeAndUUID` and `TestReallocatedShareIsChargedInNewUnit` in `internal/engine/ledger`, and `test/model`.

**Cost.** Such a change waits for the shards twice. No format changes. A cell that replays such a transaction from the log of an earlier unreleased commit keeps its stored verdicts, and disputes those that now differ.
