# Removals behind a gap used up the disk reserve

**Found by** a developer (a model), by reading the code.

**How it showed.** Near the reserve, a cluster with 150,000 `unbind` actions behind a gap was not refused. At the reserve every cluster gets 429. It was shown in a test of admission with a real chain, not on separate processes.

**Cause.** The refusal measured the waiting actions by what they would add to the ledger, which is 0 for a removal.

**Fix.** The queue also sums the sizes of its actions, and admission refuses on either sum.

**Test.** `TestRemovalsBehindGapAreRefusedBeforeTheyUseTheDiskReserve`.

**Cost.** The optional field `action_bytes` in a chain's state. Speed was not measured.
