# `ro` among comma-separated mount options was missed

**Found by** a tester (a model), from public reports, on a real API server.

**How it showed.** Two tenants' volumes with the option `nfsvers=4.1,ro` paged as `volume-conflict`.

**Cause.** Whole elements were compared with `ro`, but the kubelet joins them with commas for `mount`.

**Fix.** The options are read as `mount` gets them. The kubelet's source showed three misses too: the annotation `volume.beta.kubernetes.io/mount-options` replaces the list, a later `rw` wins, and a block device gets no options.

**Tests.** "mount options" in `storage-writers.txt`, and a Kubernetes case.

**Cost.** None.
