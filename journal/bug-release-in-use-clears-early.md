# `release-in-use` cleared while the pod still ran, and named no pod

**Found by** a review of the documents (by a model), and an independent tester (a model).

**Symptom.** An `allocate` dropped the device of a running pod. The incident resolved at once, and its evidence had no pod.
Allocating a released claim on another device also resolved it. The pods of a released claim were dated to version 0.

**Cause.** The tenant ledger, which knows no pods, reported a dropped entry as an event. The router kept a condition only while the claim was not live.

**Fix.** The router evaluates both. It remembers what the claim had, and the condition lasts until the claim has that again or no pod lists it.
Findings list its pods under `unallocated-claim`. A first attempt added a finding of its own, which changed what migrated data reports.

**Test.** `TestReleaseInUseLastsUntilDeviceReturnsOrPodEnds`.

**Cost.** The router waits for the shards when a listed claim is restated or released. A new checkpoint record. Speed: not measured.
