# A pod wrote to a volume that counted as read-only

**Found by** a tester (a model), from public reports, on a real API server.

**How it showed.** Two tenants had `ReadOnlyMany` volumes of one export. A pod that mounted its claim without `readOnly` read `safe`.

**Cause.** A pod copied the hold of its volume. In Kubernetes 1.37.2, the NFS, iSCSI, Fibre Channel, local and CSI plug-ins take their read-only flag from the pod's `persistentVolumeClaim`, and never from the PersistentVolume.
A CSI driver may honour the access mode or `csi.readOnly`, but no object shows that.

**Fix.** Such volumes may still be bound to several tenants. A pod adds a writing hold for each mount or block device that is not read-only, also of a generic ephemeral volume.

**Regression,** found by a tester (a model). Ceph's drivers add `ro` for `ReadOnlyMany`, so their readers paged. They are now exempt, as are those of JuiceFS and Mountpoint for S3, whose source shows the same. Any other driver counts as writable.

**Tests.** `storage-writers.txt` of `TestScripts`, and a Kubernetes case.

**Cost.** The agent keeps the mounts of a pod's claims in memory.
