# A failover dropped the notifications of recovered alerts

**Found** by a test of the operator's tools, in 3 of 3 runs. The fleet's feed had an alert that the temporary instance had recovered, and a webhook for alerts never got it.

**Cause.** Only a result told the deliveries where the feed ends, and the instance was removed without raising another alert.

**Fix.** The recovery ends with a command that has the end of the feed. The removal already waits for what is undelivered.

**Test.** `TestFailoverDeliversTheAlertsThatItRecovers` in `test/cells`.

**Cost.** It needs feature version 4 in the lost cell.
