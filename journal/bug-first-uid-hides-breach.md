# A first definition with a `uid` hid a breach

**Found by** two independent testers (models), one on a cell of three and one through the agent.

**How it showed.** 120 of 80 are charged before a device's first `put_counter`, or a pod is bound before its node is published for another tenant. With a `uid`, the definition is `safe`, and the critical finding never pages.

**Cause.** A first `uid` counted as a replacement, whose holders and pods are a predecessor's.

**Fix.** Only a device that has a definition can be replaced. A node marks the pods that a `bind` places while it is unknown, and its `uid` does not exempt those from its dedication. The pods of a snapshot stay exempt.

**Test.** `TestFirstDefinitionWithUIDHasNoPredecessor` in `internal/engine/ledger`, and `test/model`.

**Cost.** If a cluster's first snapshot has stale holders of a deleted device, a smaller successor now alerts.
