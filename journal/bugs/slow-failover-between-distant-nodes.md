# A slow failover between distant nodes

**Found by** a [benchmark with 80 ms between nodes and 1% loss](../wide-area-cells.md): one failover of four took 6.7 s. Its logs were not kept.

The simulation had not shown it, because its network loses a message and delivers the next. TCP instead holds back the whole connection until it has repaired the loss, and doubles that wait with each repetition.
With that added, and the leader killed, 4 of 200 seeds had an alert later than 3 s, the worst 4.0 s. That the 6.7 s had the same causes is likely, but not proven.

**Causes.** In the worst seed, the two remaining nodes went through seven terms.

1. Two pre-votes that crossed were both granted, unless they were sent in the tick in which the other arrived. Between distant nodes they never are.
2. Two losses of one packet silence a connection for longer than the timeout. The leader stepped down, although with the third node dead nobody could be elected without it.
3. A new leader has no recent proofs, so it was not ready, and handed its groups to a peer that was about to be as unready.

| Change, each by itself | Latest alert of a seed, in ms: median | 90% | 99% | Worst of 200 |
|---|---|---|---|---|
| None | 1,725 | 2,453 | 3,194 | 4,043 |
| Pre-votes cross within the added timeout (1) | 1,572 | 2,140 | 2,714 | 2,836 |
| The leader outlasts a silence (2) | 1,419 | 2,090 | 2,981 | 4,964 |
| A new leader waits before it hands over (3) | 1,502 | 2,295 | 3,166 | 4,418 |
| **Dropped:** a timeout of 480 ms instead of 300 | 1,435 | 2,209 | 3,600 | 3,710 |
| The first three together | 1,180 | 1,475 | 2,102 | 2,351 |
| **The same on 200 new seeds,** with (2) only while no successor can be elected | 1,197 | 1,540 | 2,401 | 2,888 |

Each change is a multiple of what the round trips add to the timeout, so none has an effect within one data center. Storing the round trip was not built: no node restarts in this case.

**Test.** `TestAlertDelayThroughFailoverOfDistantNodes`, whose second seed took 4.0 s. The benchmark with real packets was not repeated.

**Cost.** At 80 ms, a leader that is cut off while another node is down calls itself the leader for 0.6 s longer. It proves and commits nothing meanwhile.
