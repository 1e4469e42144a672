# A forced recovery during a move deleted the cluster

**Found** by a random run of the operator's tools, and then in 6 of 6 runs with one delayed call. `cells move` succeeded, and neither cell had the ledger or the verdicts.

**Cause.** The recovered target dropped the incomplete arrival. Its preparation was still running, checked nothing after its first step, and reported success, so the source freed its copy.

**Fix.** A preparation ends by checking that the same instance, with the same `DataLossID`, is confirmed and has the ledger. That alone leaves a race: one node finds the arrival incomplete, the running preparation completes it, a second node confirms the cell, a retry succeeds, and the first node's drop commits. So a confirmation also records the undecided moves to the cell, and the target refuses to continue one whose ledger it has.

**Test.** `TestRecoveryOfTheTargetAtAnyStepKeepsTheCluster` in `internal/cell/server`.

**Cost.** One more read of the control log in each move's pause. An interrupted move is cancelled by its source after 5 to 10 s, even if it could have finished.

The refusal first applied to a migrated cell too, whose first confirmation knows no move. `TestMigrationDuringAMove` then saw its move cancelled. It now needs a `DataLossID`, as the drop does.
