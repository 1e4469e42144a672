# Two names of one storage did not conflict

**Found by** a tester (a model), from public reports, on a real API server.

**How it showed.** A `hostPath` without an affinity contained another tenant's directory on a node, or a LUN was bound again through its second portal. Both read `safe`. A review found the same for lists of Fibre Channel ports, the spelling of an NFS server, the NFS CSI driver and the zones of a GCE disk, and a false conflict between an affinity and its negation.

**Cause.** The name of the storage was the text of the volume.

**Fix.** A volume holds [each name](../storage-names.md) of its storage. Handles of other CSI drivers stay opaque.

**Regressions,** found by a tester (a model). Holds on each selected node stalled the agent and paged for a reused node name, so selectors were [redesigned](../storage-names.md).
Deleting a volume of the NFS driver erased its export, although the driver deletes only the directory in a handle that it can parse, and nothing under `retain`. Only that directory now counts.

**Open,** found by the same tester. A conflict that stands at the upgrade pages once more under the new names. The ledger does not know that two names are one storage, and must alert for a conflict that only a new name reveals. No fix was tried.

**Tests.** `storage-names.txt` of `TestScripts`, `TestHistoryUnderTheNamesOfRelease030StillConflicts`, `TestAffinityOfManyNodesHasBoundedHoldsAndAGap`, the model's mix "local volumes", and two Kubernetes cases.

**Cost.** One hold for each portal, port or node, and about 8 more bytes for each local volume. A conflict has one finding for each shared name.
