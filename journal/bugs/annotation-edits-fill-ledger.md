# The edits of an annotation filled the ledger

**Found by** a tester (a model), on a real API server.

**How it showed.** 1,600 edits of `network-status`, of 12 KiB each, took the ledgers to their limit of 1.5 GiB. The agent got 429, and so did other clusters.

**Cause.** A holder kept every charge that any edit had stated. And a cluster of any size could use the last tenth of the limit, in small batches.

**Options.** Ignoring the charges beyond a bound would let a tenant hide its next address behind padding. Dropping the oldest would drop the first record, which is the one that the platform wrote.

**Fix.** From feature version 4, a holder keeps its first record, later ones up to a weight of 64 KiB, and the present one. An edit that drops a charge is `unchecked`, and the coverage says so.
A ledger that has over a tenth of the limit cannot use the last tenth.

**Tests.** `TestEditsLeaveBoundedCharges`, `TestEditsKeepEveryChargeWithinTheBoundOrBeforeItsGate`, `TestLargeLedgerLeavesTheLastTenthToOtherClusters`.

**Cost.** A bit for each charge of a holder beyond the bound. Other holders are stored as before.
