# A starved leader keeps leading

**Found by** a [run of ten cells](../faults-at-full-load.md#a-leader-without-cpu-time). The host took up to three of a leader's eight cores, and its cell had a p99 of up to 4 s beside two idle followers.

**Cause.** A node counted as unhealthy only for its disk, its links or its lag. One that lacked CPU time kept leading, and got the leadership back after an election.

**Fix.** A leader that demands 90% of its cores for 3 s, and gets at most 65%, leaves the leadership to its peers for ten minutes, if one of them is at 55% or less.

**Tests.** `TestOnlyAStarvedLeaderWithAnIdlePeerHandsOver` and `TestStarvedLeadersDoNotTakeTurns`.

**Cost.** One `getrusage` call in each tick, and a field in the nodes' reports that earlier releases ignore. While a node abstains, a leader with a congested uplink does not step down in a cell of three.
