# A memory test failed under the race detector

- **Found by** CI.
- **Symptom.** `TestClustersShareTheMemoryOfPinnedLimits` measured 74 MB against 8, but only as the first test of a process.
- **Cause.** With the race detector, the first ledger allocates the shared region of all ledgers in the Go heap.
- **Fix.** The test creates one ledger before it measures. Its limit and workload are unchanged.
- **Cost.** None.
