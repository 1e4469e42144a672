# The mount of an ephemeral container was missed

**Found by** a tester (a model), on a real API server.

**How it showed.** Only an ephemeral container mounted another tenant's inline export, and that commit read `safe`.

**Cause.** The adapter listed the mounts of the init and ordinary containers.

**Fix.** One function lists the mounts and block devices of all three kinds, for inline volumes and for claims.

**Tests.** The scripts "ephemeral container" in `storage-writers.txt`.

**Cost.** None. The list is linear in the pod, where the former loop multiplied its volumes by its mounts.
