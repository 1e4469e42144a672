# `remediate` evicted the victim in a later epoch

**Found by** a tester, with `--apply` on a real API server.

**Effect.** The plan evicted the only legal pod and kept three offenders. For a conflict it evicted the older holder.

**Cause.** Every charge of an earlier epoch read as version 0, so the UID decided the order.

**Fix.** The ledger's stamps already order all epochs. `InspectCondition` now reports them as versions that count back from 0, and the plan maps them to action IDs with the last version of each epoch.

**Test.** The cases "of an earlier epoch" in `TestPlanEvictsTheCheapestPodsThatClearTheCondition`, and `TestPlansOfRandomHistoriesSpareThePodsThatFitted`.

**Cost.** One status request for each plan.
