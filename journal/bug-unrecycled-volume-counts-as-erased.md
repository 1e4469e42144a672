# A `Recycle` volume counted as erased although the recycler had not erased it

**Found by** an independent tester (a model), on a real API server. A developer (a model) found the last three cases.

**Symptom.** In each case below, the next tenant's binding of the same storage was `safe`.

**Cause.** Every removal of `claimRef`, and every deletion of the volume, removed a holder with `erases`.

**Fix.** The mapping follows `isVolumeReleased` and `unbindVolume` of Kubernetes' PersistentVolume controller.

| Case | Why it is no erasure |
|---|---|
| `claimRef` is cleared while its claim exists, as when a pod mounts it | The controller recycles only a volume whose claim is gone or has another volume |
| `claimRef` is cleared by hand, as after the recycler has failed | The recycler removes `pv.kubernetes.io/bound-by-controller` in the same write |
| A `Failed` volume is deleted | The recycler has failed, and a deletion erases nothing under this policy |
| A volume without `claimRef` is deleted | The recycler does not run |

**Test.** Nine scripts from "claim of a Recycle volume is cleared while a pod mounts it" on, in `storage.txt` of `TestScripts` in `internal/source/kube/adapters`. Four fail without the fix.
Under a real `kube-controller-manager`, the second and third case alerted. A recycling did not, nor one after a failure or a rebinding, nor one that a deletion followed.

**Cost.** One more index value in the agent for each PersistentVolumeClaim. A recycler's pod that succeeds after such an edit is not noticed, so the next tenant's binding alerts.

## Further cases

Another independent tester (a model) found two more under a real controller. Both are fixed, and each has a script in `storage.txt` that fails without its fix.

| Case | Why it is no erasure |
|---|---|
| `claimRef` of a `Failed` volume that was bound in advance is cleared | The recycler clears only the UID of such a volume |
| A `Bound` volume is deleted, and its finalizer is removed | The recycler runs only after a release |

## Still open

`testdata/open-bugs.txt` has an expected failure for each.

| Case | Attempt or argument |
|---|---|
| A `claimRef` without a UID is cleared, and the storage has unerased data | Erasing only for a `claimRef` with a UID fixed it, but made two routine steps a false critical conflict: cancelling the reservation of an unused volume, and clearing the reservation that the recycler leaves. `storage.txt` has both. |
| The volume is edited by hand in a lost window | A recycling and a later edit leave the same object as the edit alone |
| A `Failed` volume with the policy `Delete` is deleted by hand | No fix was tried. The controller retries a failed deleter, and after a success it deletes the volume in the same phase. |
| A volume with unerased data and no `claimRef` is bound, recycled and deleted in one lost window. The next tenant gets a false conflict. | This fix caused it, and a tester (a model) found it. The deletion alone gives the same snapshot, so the false alert is kept instead of the missed one. |
| A `Failed` volume that was bound in advance, or a terminating `Bound` one, is recycled in a lost window. The next tenant gets a false conflict. | The fix of the further cases caused it, and a tester (a model) found it. Those cases give the same snapshot, so the false alert is kept too. |
| A `Released` volume is deleted before its recycler has finished | No fix was tried. The recycler's pod can still succeed after the deletion, and the mapping does not follow it. |
