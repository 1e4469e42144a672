# A holder from another device made a snapshot's larger device `capacity-inflated`

**Found by** an independent tester (a model).

**Symptom.** A snapshot raised a named device from 40 to 80, and replaced its holder by one that had charged another device. That warned, although the device may have been idle in between.

**Cause.** `hasOnlySnapshotHolders` asked whether a holder existed before the snapshot, and not what it charged then.

**Fix.** A holder counts as an earlier one if its former record charged the resource on the device or a descendant. The parents from before the action decide that. With the present parents, a snapshot that deletes or detaches the holder's former child counter would hide a real raise.

**Test.** `TestSnapshotKeepsBaselineOnlyForFormerHoldersOfDevice` in `internal/engine/ledger`. Its three safe cases fail without the fix, and its five violations alert with and without it. `test/model` has the same decision.

**Cost.** A snapshot that raises a device decodes its holders twice. No format changes. A replay of such a snapshot from an earlier commit gives another verdict.
