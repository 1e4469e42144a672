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
