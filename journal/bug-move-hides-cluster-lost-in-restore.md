# A move hides a cluster that a restore has lost (open)

**Found by** an independent tester (a model).

**How it showed.** After `cells move` or `cells drain`, the cluster is listed nowhere, and `status --fleet --exit-code` returns 0.

**Cause.** Only the restored cell's confirmation lists the cluster, and a move does not carry that.

**Fix.** None was tried.

**Test.** None yet.
