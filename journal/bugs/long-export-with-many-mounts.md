# A long export with many mounts escaped the limits of an object

**Found by** a review of the storage adapters (a model).

**Cause.** Each mount copies and hashes the name of its storage, but only the shortened result was counted. A pod with a path of 512 KiB and 4,000 mounts made the agent copy 2 GiB at each of its commits.

**Fix.** The length of each name counts as work, before it is copied.

**Test.** `TestLongExportWithManyMountsHasBoundedCost`.

**Cost.** Such a pod is not evaluated, which pages for its tenant.
