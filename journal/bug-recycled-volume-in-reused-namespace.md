# A recycled volume was a `volume-conflict` in a namespace that was created again

**Found by** a developer (a model), as the remainder of [an earlier fix](bug-recycled-volume-in-lost-window.md).

**Symptom.** Within one lost window, a namespace was deleted and created again for another tenant, and got the same `Recycle` volume. The snapshot paged that it was not erased.

**Cause.** Only the namespace's name told two bindings apart.

**Fix.** A bound `Recycle` volume has two more holders, without a tenant, for its namespace and for its claim's UID. A snapshot that removes either erases the storage.
A commit that changes `claimRef` without clearing it first restates them without `erases`.

**A bug of the first version,** found by an independent tester (a model): clearing only the UID counted as an erasure, because the recycler does that to a volume that a user has bound in advance.
An administrator's edit looks the same, so it hid a conflict. It no longer counts, nor in a lost window if the volume was `Failed`.

**Remaining.** A volume that was bound in advance, and that is really recycled for another tenant, is a false conflict.
No fix is possible from the volume. Under a real `kube-controller-manager`, a recycling and a removal of the UID by hand left the same `claimRef`, phase and field managers, so accepting one hides the other.
Only the success of the recycler's pod tells them apart. That pod is deleted before the volume's write, and the mapping does not follow it.

**Test.** The scripts with `@recyclable` in `storage.txt` of `TestScripts` in `internal/source/kube/adapters`. One fails without the fix, and two with its first version. `TestOpenBugs` there has the remainder.

**Cost.** A claim's UID that is replaced or removed by hand inside a lost window is taken for a recycling. An upgraded agent's first snapshot forgets the former tenants of each bound `Recycle` volume.
The evidence of a conflict can list the further holders, as `binding of volume NAME`.
