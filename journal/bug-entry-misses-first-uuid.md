# An entry in a pool without UUIDs took none from a later `put_pool`

**Found by** an independent tester (a model), as a lead.

**How it showed.** An entry is pending in a pool whose devices have no UUID. A `put_pool` lists its device with a UUID, and another claim takes that UUID under another name. The `device-conflict` is `safe`. The same holds for an entry that was already a hold.

**Cause.** To save memory, the UUID tracker records no entry of such a pool, so it had none to identify.

**Fix.** When a pool gets its first UUID, the tracker reads that pool's claims from the ledger and records them.

**Test.** `TestEntriesTakeFirstUUIDsOfTheirPool` in `internal/engine/ledger`. `test/model` no longer knows such pools.

**Cost.** That `put_pool` waits for the shards and visits the pool's claims. Their records are not reserved in advance, so it can take a ledger past `limits.ledger_bytes`. No format changes.

**Regression,** found by an independent tester (a model). Each return of a pool's only UUID visited its claims again. A pool that has had one now stays recorded until it is deleted: `TestReturningUUIDVisitsNoClaim`.
