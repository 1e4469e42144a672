# Changing a volume's policy from `Recycle` counted as an erasure

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A released volume's policy became `Retain`, its claim was cleared, and another tenant got it. That was `safe`.

**Cause.** The holder's ID depended on the policy, so the change deleted a holder with `erases`.

**Fix.** The volume's holder has one ID. [Separate holders](bug-recycled-volume-in-reused-namespace.md) stand for the recycling, and a change of the policy restates them without `erases`.

**Remaining.** Inside a lost window the change still counts as an erasure, which `TestOpenBugs` has as an expected failure.

**Test.** "changing the policy from Recycle to Retain erases nothing" in `storage.txt` of `TestScripts` in `internal/source/kube/adapters` fails without the fix.

**Cost.** The agent keeps each volume's object in memory.
