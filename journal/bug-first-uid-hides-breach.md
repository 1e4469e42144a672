# A first definition with a `uid` hid a breach

**Found by** two independent testers (models), one on a cell of three and one through the agent.

**How it showed.** 120 of 80 are charged before a device's first `put_counter`, or a pod is bound before its node is published for another tenant. With a `uid`, the definition is `safe`, and the critical finding never pages.

**Cause.** A first `uid` counted as a replacement, whose holders and pods are a predecessor's.

**Fix.** An undefined device that gains a holder outside a snapshot is marked, and its first definition replaces nothing. A node marks the pods that a `bind` places while it is unknown, and its `uid` does not exempt those from its dedication. The pods of a snapshot stay exempt.

**Test.** `TestFirstDefinitionWithUIDHasNoPredecessor` in `internal/engine/ledger`, and `test/model`.

**Failed attempt.** Taking no first definition for a replacement raised false alerts when the agent starts between a machine's deletion and its return (`TestScripts/cards`). So holders that only a snapshot has stated stay exempt.

**Cost.** Tracker table 12, which earlier commits cannot read.

**Regression,** found by an independent tester (a model). The mark outlasted the holder that set it. It now counts only while a holder is as new: `TestDeletedHolderLeavesSnapshotHoldersExempt`.
