# A rename, a new unit or a resize made held capacity look free

**Found by** an independent tester (a model).

**Symptom.** After `memory` of a fully shared device was republished as `vram`, a second full share was `safe`. A change from `count` to `milli`
passed a pinned limit, and the reverse raised a false over-commit. Growing a share replaced its device's frozen charge by the published cost, and was a false `release-in-use`.
Upgrading the agent divided frozen charges by 1,000 on a counter such as `80G`, and a rollback multiplied them.

**Cause.** Shares were charged under the names and units in which they were stated. A resized entry was removed and then added.

**Fix.** The counter owner converts shares and frozen charges to a new unit, and also charges shares to a renamed capacity in proportion to its limit.
Copying the raw amount was rejected: a rename from megabytes to gigabytes would then be a false critical alert.
A first version moved the shares and paired any two names. An independent tester (a model) showed that this freed a name that returned, and charged unrelated ones.
That tester also found that a pool counter renamed together with its unit was mispriced by 1,000. It is now charged as published under the new name.
A resized entry keeps its slot, hold and UUID. A rename is inferred, so one that lists both names for a while is not recognized.

**Test.** `TestSharesFollowRenamedCapacityAndChangedUnit`, `TestFrozenChargesFollowChangedUnit`, `TestResizedShareKeepsFrozenCharge`.
The model covers renames and resizes, but has no units.

**Cost.** A new checkpoint record for each converted share. Speed: not measured.
