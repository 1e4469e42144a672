# A recycled volume was a `volume-conflict` in a namespace that was created again

**Found by** a developer (a model), as the remainder of [an earlier fix](bug-recycled-volume-in-lost-window.md).

**Symptom.** Within one lost window, a namespace was deleted and created again for another tenant, and got the same `Recycle` volume. The snapshot paged that it was not erased.
A volume that a user had bound in advance did so without any lost window, because the recycler clears only the UID of its `claimRef`.

**Cause.** Only the namespace's name told two bindings apart.

**Fix.** A bound `Recycle` volume has a second holder, without a tenant, whose ID contains the claim's UID. Its removal erases the storage.
It is separate because adding the UID to a `claimRef` must erase nothing. A commit that replaces or clears the UID keeps the first as a retained value, unless it has the shape of the recycler's write.

**Test.** Six scripts in `storage.txt` of `TestScripts` in `internal/source/kube/adapters`. Two fail without the fix, and four require the real conflicts.

**Cost.** A claim that is replaced by hand inside a lost window is taken for a recycling. So is clearing the UID by hand while a volume that was bound in advance is `Released`.
The evidence of a conflict can list the second holder, as `binding of volume NAME`.
