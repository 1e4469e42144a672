# A leader stepped down at every stall of its majority

**Found by** CI on a busy machine: `LiveDamage-3` twice, and `TwoOfFiveDown-5` once, got 503 for a read of verdicts while no fault was active, and `LostHistory-3` once timed out.

**How it showed.** `LiveDamage-3` and `LostHistory-3` failed in the same places at CI's 30,000 actions/s with a load average of 130 on 32 cores. Silences of 100 to 400 ms left every node without
a proof of quorum for 1 to 4 s, about 20 times in each run. The control log reached term 51.

**Cause.** Recurring stalls are meant to [lengthen the election timeout](elections.md). A leader did not profit from that, for two reasons:

- It counted only the stalls of leaders, so a sole leader counted none, and stepped down after 90 ms without its majority.
- The Raft library's own quorum check always used the configured timeout.

**Fix.** A node that follows no leader counts its majority's silences as stalls. The library is ticked more slowly while the timeout is raised. Without recurring stalls nothing changes.

**Test.** `TestLeaderOutlastsRepeatedStallsOfItsMajority`. The same two scenarios, at a load average of 150, reached terms 22 and 24.

**Cost.** During recurring stalls, a leader that hears nobody steps down after up to 450 ms, and a failed transfer holds back proposals for as long.

**A bug of that fix,** found by an independent tester (a model): a follower counted one stall of the whole network twice, as its majority's and as its leader's, and the next failover took 500 ms.
Such a pair now counts once (`TestOneLongStallOfTheNetworkDoesNotSlowAFailover`).

**What remains.** At that load both scenarios still failed. Silences then exceed the longest timeout of 450 ms, so the cell does lose its quorum, and 503 is the promised reply. The tests allow none.
The suite therefore needs a machine that runs little else. No run had a wrong verdict.

The missing verdicts in the failure of `LostHistory-3` are not lost. After a failed step the test waits only 12 s, while sources are still sending snapshots. The same actions, without faults
and with the full wait, all got their verdicts.
