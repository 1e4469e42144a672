# A superseded epoch read current

**Found by** an independent tester (a model).

**How it showed.** Actions of `c` that arrived after `c@2` had taken the ledger were `unchecked`, but the status said `current` with a `checked_version` above them.

**Cause.** The chain of such an epoch moves on without evaluating, and the status took its end as checked.

**Fix.** The chain's state counts those versions. The status leaves them out of `checked_version`, and has the reason `superseded`.

**Test.** `TestSupersededEpochIsNotCurrent`.

**Cost.** A further reason in the status, and a further field in results.
