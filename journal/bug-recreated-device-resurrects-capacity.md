# Recreating Koordinator's Device resurrected capacity

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A Device was deleted, and created again with twice the memory for the same held GPU. 100Gi of 80Gi was `safe`.

**Cause.** The card's `uid` contained the Device's, so the card counted as replaced.

**Fix.** A GPU with an `id` has only that as its `uid`. Other devices keep the Device's UID, because their `id` need not differ between machines.

**Test.** "Koordinator's GPU is the same in a Device that is created again" in `TestScripts` fails without the fix.

**Cost.** A new mapping version, and so one snapshot at the upgrade, in which each such GPU counts as replaced.
A raise that stands at that upgrade is therefore believed.

**Still open,** found by another tester (a model): other devices still count as replaced. See "RDMA device is enlarged" in `internal/source/kube/adapters/testdata/open-bugs.txt`.
