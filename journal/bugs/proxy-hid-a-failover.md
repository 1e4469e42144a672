# A standby behind a proxy never found a failover

**Found by** an independent tester (a model), on real processes.

**How it showed.** The proxy of a lost cell answered 502. The standby retried it for good, so nothing was checked once the holder had ended.

**Cause.** The client asked the other cells for the cell map only after a transport error or status 503.

**Fix.** It also does after 502 and 504.

**Test.** `TestClientOfALostCellResendsToItsSuccessorBeforeASnapshot` in `client`, for each status.

**Cost.** None known.
