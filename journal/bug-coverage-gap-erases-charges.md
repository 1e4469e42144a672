# A coverage gap erased frozen charges

**Found by** an independent tester (a model).

**Symptom.** A device was charged 60Gi and then republished at 10Gi. The agent lost its permission to list claims, and regained it.
A further claim of 60Gi on the 80Gi counter was then `safe`.

**Cause.** The snapshot that stated the gap listed no claim, so the ledger released all of them. The next snapshot charged them at the lowered cost.

**Fix.** A snapshot releases no claim if its gaps name `counter-overcommit`, or name `device-conflict` while it lists no claim.
A gap names only rules, and these are what sources state for unreadable claims. The second case is narrow because
a stale claim could otherwise raise a false `counter-overcommit`.
The same mistake erased the history of a volume, and made role bindings, policies and quotas alert again when their gap ended. Those stay too.
A first version kept the holders of a family that the snapshot partly listed. An independent tester (a model) showed that a deleted pod then stayed charged.

**Test.** `TestCoverageGapKeepsFrozenCharges`, `TestCoverageGapKeepsObjectsOfItsRule`, `TestCoverageGapDoesNotEraseVolume`. The generator of the model tests now draws such snapshots.

**Cost.** A claim that is released during the gap counts until the next complete snapshot, also for the rules on its namespace and pool. Speed: not measured.
