# A reader of a shared export started writing without an alert

**Found by** a tester (a model), from public reports, on a real API server.

**How it showed.** The writing pod's bind was `safe`, and the finding paged 60 s later.

**Cause.** The holds of pods are marked as existing, so that each further pod does not alert. The ledger excepted only a tenant's first hold from that.

**Fix.** It also excepts a tenant's first write, by a new holder or by one that had only read.

**Tests.** "reader of a shared export starts a writing pod" in `storage-writers.txt`, the model, and a Kubernetes case.

**Cost.** No format changes.
