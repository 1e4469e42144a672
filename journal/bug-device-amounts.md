# Qualified and very large device amounts gave wrong verdicts

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| 160G of 100G was `safe`, or 10G of 100G an over-commit, if a slice or a share wrote `DRIVER/bandwidth` for `bandwidth`. | Kubernetes defines the two as one name, and the mapping did not. | The mapping removes the driver's own domain. |
| Twice 10P of 720P was an over-commit. | Thousandths were clamped to 2^63-1. | A pool states a name in whole units if one of its limits would be clamped. |

**Remaining.** A share of a capacity above 9.2P is stated in thousandths if it is allocated, or a snapshot is taken, while its pool has no slice.

**Test.** `TestScripts/pools` in `internal/source/kube/adapters`.

**Cost.** The agent now keeps each ResourceSlice in its encoded form. Not measured. A pinned limit or an exception must name a capacity without its driver's domain.
