# A follower of the fleet never returned to its own cell

**Found by** a tester of the [fix for lost cells](follower-misses-failover.md).

**Effect.** After an outage of 6 s, a later partition between the cells stopped the alerts of the follower's own, healthy cell, with a notice.

**Cause.** Nothing ended the use of the other cell.

**Fix.** The follower asks its own cell every 3 s meanwhile, and reconnects once that answers.

**Test.** `TestFleetFollowerReturnsToItsCell`.
