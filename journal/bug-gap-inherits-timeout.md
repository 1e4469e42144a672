# A gap inherited the timeout of an earlier one

**Found by** an independent tester (a model).

**How it showed.** Actions that were only reordered ended `unchecked`, after an earlier gap had timed out and filled, or after a gap that only a heartbeat had opened had timed out.

**Cause.** A timeout recorded the highest known version, heartbeats included. The loss lasted until the chain reached it, and the next timeout gave up everything below it.

**Fix.** The loss ends when arrivals extend the chain. A timeout gives up only as far as the highest action at the preceding one. Waiting snapshots that the timeout itself
releases do not end the loss, so every action still has its verdict two timeouts after its source stops.

**Test.** `TestLaterGapHasTimeoutsOfItsOwn`, `TestAnnouncedActionsMayArriveReorderedAfterTimeout`.

**Cost.** Further fields in the cluster file.
