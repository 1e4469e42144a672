# A volume that was recycled in a lost window was a `volume-conflict`

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A `Recycle` volume went from one tenant to another while the agent was down and the API server restarted. The snapshot paged that it was not erased.

**Cause.** Every binding of the volume had the same holder ID. The snapshot restated the holder, and only a holder's deletion erases.

**Fix.** The ID contains the namespace of the binding. If a commit replaces `claimRef` without clearing it, the ID is retained, so that is still a conflict.
The claim's UID does not fit: the controller adds it to a volume that was bound in advance, which would count as an erasure.

A namespace that is created again needed [a second fix](bug-recycled-volume-in-reused-namespace.md).

**Test.** `TestVolumeThatIsRecycledInLostWindowIsErased` in `internal/source/kube/adapters` fails without the fix. A script in `storage.txt` checks the replaced `claimRef`.

**Cost.** A `claimRef` that is replaced inside a lost window is taken for a recycling. The first snapshot of an upgraded agent changes the IDs, so the ledger forgets the former tenants of each bound `Recycle` volume.
