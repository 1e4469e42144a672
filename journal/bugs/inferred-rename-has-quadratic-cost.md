# Violations after an inferred rename had quadratic cost

**Found by** review, as the remainder of [an earlier fix](ledger.md#over-commits-after-a-republish-had-quadratic-cost-again).

**How it showed.** While a pool had a held device with an inferred rename, each violation of its counters visited all their holders.

**Cause.** The uncertainty of an alert depends on the sum of the moved charges, which nothing kept. The republish itself also searched its body for each held device.

**Fix.** A counter's cached ranking has that sum, and the republish indexes its body. Under the build tag `invariants`, a scan checks the sum.

| `BenchmarkScaling/overcommits-after-inferred-rename`, for each device | 5,000 | 50,000 |
|---|---|---|
| Before | 521 µs | Not run |
| With the sum | 108 µs | 383 µs |
| With the index too | 71 µs | 57 µs |

**Test.** `TestAlertIsUncertainOnlyWhileItNeedsTheChargesOfDroppedDevices`.

**Cost.** One comparison for each charge on a counter that has a ranking.
