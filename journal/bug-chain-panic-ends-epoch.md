# A panic in a chain ended its epoch

**Found by** a review of the documented limits (a model).

**How it showed.** After a panic all actions of the epoch were `unchecked`, snapshots too, until the source started a new epoch. No accepted input is known to cause one: the test uses a body that cannot be encoded.

**Cause.** The chain was discarded, because its state may be half changed.

**Fix.** An empty chain replaces it, with keys of its own in the block store. The versions that the old one had received become a lost window, and the status asks for a snapshot. The ledger stays.

**Test.** `TestSnapshotContinuesAChainThatHasPanicked`.

**Cost.** Two optional fields in a cluster's file. The digests of the old chain are lost. An epoch that an earlier release has abandoned stays so.
