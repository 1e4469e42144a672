# One `holders` query killed all nodes in turn

**Found by** a test at the documented limits.

**Effect.** On 3 million pods, a query without a filter exceeded the container, and so did the client's retries on the other nodes.

**Cause.** The list had no bound, and was encoded in one buffer.

**Fix.** A node lists at most as many holders as fit in an eighth of its memory limit, and otherwise answers 400, which no client retries. The reply is written in parts, and counts against the budget of slow readers.
Streaming without a bound was rejected, because the list is sorted, and a query about the past follows every holder to its end.

**Test.** `TestSearchRefusesMoreHoldersThanItsLimit`, `TestHolderListIsWrittenInParts`.

**Cost.** A node of 3 GiB refuses a list of over about 350,000 holders. It answered for 1.5 million before, at a peak of 2.3 GiB.
