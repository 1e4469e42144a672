# The parts of a transaction bypassed the memory limit

**Found by** an independent tester (a model).

**How it showed.** All 160 parts of a transaction of twice the limit were acknowledged. Its reservation then refused every other cluster.

**Cause.** The first part opened a gap, and each later one counted as filling it, which needs no memory.

**Fix.** That exemption ends once the waiting parts could add 8 MiB. The last tenth of the memory stays free for the other clusters.

**Test.** `TestPartsOfLargeTransactionNeedMemory`.

**Cost.** Not measured.

**First attempt.** It counted all waiting transactions, and so refused a small one that filled the gap, as a tester (a model) found. Only the transaction's own parts count.
