# An Alertmanager that was listed again kept a resolved incident firing

**Found by** an independent tester (a model).

**How it showed.** The incident resolved just before the instance was listed again, or the filter was narrowed meanwhile. It fired there for ten years.

**Cause.** Listing the instance deleted its removal, and the new cursor owed it nothing.

**Fix.** The new cursor takes over the resolutions that the removal owed, and keeps the incidents that the instance may have got whatever the filter is.

**Test.** `TestRelistedInstanceGetsTheResolutionsOfItsIncidents`.

**Cost.** Such an instance gets some resolutions again, under the same labels.
