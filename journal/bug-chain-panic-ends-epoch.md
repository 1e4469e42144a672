# A panic in a chain ends its epoch (open)

**Found by** a review of the documented limits (a model).

**How it showed.** After a panic all actions of the epoch are `unchecked`, snapshots too, until the source starts a new epoch. No accepted input is known to cause one: the test uses a body that cannot be encoded.

**Cause.** The chain is discarded, because its state may be half changed.

**Fix.** None was tried. A replacement chain needs keys of its own in the block store, since the deletion of the old keys waits for the next durable file.

**Test.** `TestOpenBugs` in `internal/engine/cluster`, an expected failure.
