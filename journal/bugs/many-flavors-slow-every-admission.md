# Over 1,024 resource keys slowed every admission of a cohort

**Found** by a test of the check for mixed units. With 3,500 ClusterQueues and 350 flavors, 20,000 admissions took 12.7 s instead of 0.4 s.

**Cause.** At its bound of 1,024 keys, the detector reported a mix, so each charge visited all children of its parent counters.

**Fix.** The detector keeps hashes, and up to 65,536.

**Still open:** a real mix of units in a family has that cost for all its parents, until a restart after its repair.

**Test.** `TestManyResourcesWithOneUnitEachAreNotMixed` in `internal/engine/ledger/amount`.

**Cost.** Up to about 2 MiB for each family that has so many keys.
