# A coverage gap ended before commits that were never read

**Symptom.** A kind became readable. Its commits after the cluster's last action read `clear`.

**Cause.** The snapshot had the state at the cursor's revision, but the version after the last action, so that no lost window preceded it. The gap ended there.

**Fix.** The snapshot has the revision of its state, and an empty transaction at the version before links it to the chain. Release 0.2.0 accepts that.
The transaction is sent like a part of the snapshot. Otherwise a successor would link its next action to the same version, which is a source fault.

The snapshot's own version is outside the gap, and a snapshot is evaluated by fewer rules than an action. So the agent lists the newly readable kinds at the preceding revision,
and if they differ, it follows the former mapping to the next unused version.

**Rejected.** A snapshot of the state after the last action would give those commits real verdicts. But that history can be compacted, and a kind that has failed may not be readable there.

**Test.** `TestCoverageGapIncludesEveryUnreadCommit` in `internal/source/agent`.
