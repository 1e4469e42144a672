# A pod that mounted a former tenant's volume was `safe` after some transfers

**Found by** an independent tester (a model), on a real API server, as the remainder of [an earlier fix](bug-transferred-namespace-keeps-volume.md).

**Symptom.** A namespace with a bound volume changed its tenant in a lost window or while it had no label, or returned to its first tenant with the second one's volume.
The pod that then mounted the volume was `safe`, and the conflict was only activated.

**Cause.** The agent marks a pod's holds as `existing`, so that pods do not repeat the alert of their volume's binding. It omits the mark only after a transfer that it has retained.

**Fix.** The ledger has each volume's tenants, so it decides: `existing` does not exempt a new hold whose tenant had not held the volume before the action. An adoption adds no hold, and stays safe.
The conditions are unchanged, so the fix alerts only where there was a critical finding.

**Test.** Three scripts from "pod mounts a volume whose namespace changed its tenant unobserved" on, in `storage.txt` of `TestScripts` in `internal/source/kube/adapters`, fail without the fix. `test/model` has the same decision.

**Cost.** `existing` means less for a `volume`, for every source. No format changes. A cell that replays such an action from the log of an earlier commit keeps the stored verdict and disputes it.
