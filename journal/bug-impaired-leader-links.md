# A leader with slow links, or links that drop large packets, was never replaced

**Found by:** an independent tester (a model).

**How it showed:** with 0.7 s of delay each way, or an MTU black hole, on one node, an intact majority alerted seconds late or not at all,
with no warning.

**Cause:** a link was judged only by the interval between small heartbeats.

**Fix:** heartbeats echo a tick, which gives the round trip, and a 10 KiB message tests the lane of the entries. Impaired links give a
warning and do not count for a node's health. A leader with a majority only over such links steps down. A first version had one limit for
both sides, and left a uniformly slow cell without a leader; a successor's links must now meet half of the limits.

**Test:** `TestLeaderWithImpairedLinksIsReplaced`, `TestUniformlySlowLinksKeepTheLeader`.

**Cost:** three more fields in a heartbeat, and 40 KiB/s to each peer.
