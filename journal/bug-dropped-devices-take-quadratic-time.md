# Dropping a pool's devices one by one took quadratic time

**Found by** an independent tester (a model), on a cell of three.

**How it showed.** Each of 10,000 devices is dropped by its own `partial` body while one is held. The cluster's next alert takes 24 s.

**Cause.** Each `put_pool` packed the remembered cost of every omitted device again.

**Fix.** The pool counts those costs by counter, and visits them only if a counter must be removed from them.

**Test.** `TestDroppingOneDeviceVisitsNoOtherFormerCost` in `internal/engine/ledger`.

**Cost.** One map for such a pool. A `put_pool` still visits each charged counter that only omitted devices consume.
