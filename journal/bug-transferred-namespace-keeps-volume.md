# A namespace's new tenant mounted the former tenant's volume

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A namespace without pods passed to another tenant with its bound volume. Both tenants then mounted the storage, and every action was `safe`.

**Cause.** Only the volume held its storage, and a holder keeps the tenant that it was first recorded for.

**Fix.** Each pod holds the storage of the volume claims that it mounts, for its own tenant.
Moving the volume's holder to the new owner was rejected: a mistyped label that is restored at once would leave a critical finding until the volume is erased.

A first version alerted again for each pod on storage that was already in conflict, which a case of `test/kubernetes` refuted. A pod now alerts only in a namespace whose former tenant is retained.

**Test.** Five scripts from "pod of a namespace's new tenant" on, in `storage.txt` of `TestScripts` in `internal/source/kube/adapters`. The first fails without the fix.

**Cost.** One holder for each pod with a bound volume claim, index values for each claim and volume, and a retained value for each transferred namespace. Speed was not measured.

Transfers that the agent does not retain needed [a second fix](bug-unseen-transfer-keeps-volume.md).
