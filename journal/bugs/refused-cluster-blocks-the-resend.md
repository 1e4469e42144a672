# After a restore, one refused cluster stopped a client's resend for all

**Found** by a test of a restore from the archive, with a ledger at 40% of a limit of 4 MiB. Another cluster's acknowledged violation got no verdict.

**Cause.** The client joined its kept batches into chunks of 4 MiB. The cell reserves memory for a whole request, so it refused one although each batch had fitted. Each attempt repeated that chunk, and never reached the next.

**Fix.** A refusal of 500 ms divides the chunk by four, and each acknowledgement lets it grow by an eighth. If a single batch is refused, the pass continues without that cluster.

**Still open:** a snapshot waits for all kept batches of its cell, also for those of a cluster that stays refused. A confirmation for each cluster was not built.

**Unexplained.** With the fix, the case held in 40 runs, also with a paused or starved node. Its first two runs failed in another way, beside a full test suite: the healthy cluster stayed at version 1 for 75 s,
so nothing of its first kept batch had arrived. A build from before the fix showed that once too, and otherwise reached about version 7,400. The client's log of those runs was not kept.
Eviction from the buffer, low disk space and a watermark with the former grant were ruled out only by reading.

**Test.** `TestResendShrinksARequestThatTheCellRefuses` and `TestResendContinuesWithoutARefusedCluster` in `client`.

**Cost.** While a cluster stays refused, the other actions in its batches are sent again once a minute. An overloaded cell gets smaller requests.
