# Backfill after status 410

**Problem.** A watch cache has no history before its first list. So the restart of the only API server lost a window in 11 of 11 runs, and a power loss in 4 of 4. The cache of a custom kind starts at its first request, so
even an orderly rolling restart reached the old reconstruction, which listed the whole kind at every hole: with 5,000 idle PodGroups, 165 of 197 violations never paged.

## Options

| Option | Result |
|---|---|
| Another form of watch that reads etcd | A study before this change tried five, and all gave 410. |
| Reconnect until an older server answers | It helps only if one remains, and the balancer selects it. In that study 6 of 9 runs still lost a window. |
| Compare the two ends only | It missed 32 of 86 over-commits there, with no lost window. Removing the counts from the final code fails three unit tests. |
| Bisect the counts | Unsound: a creation and a deletion cancel. |
| Trace by name, and count at each hole | Chosen. Its events equal those of a direct etcd watch in `TestContinuityOfDerivedEvents`, on 1.34 and 1.37. |
| Find a transient object by bisecting key ranges | Not built. It needs forged continue tokens, which the API calls opaque. Listing the previous transient's namespace first is simpler. |

## Decisions

- **No budget that gives up.** The reconstruction ended in a lost window after 500,000 objects. A backfill is limited in rate instead, and only a compaction ends it.
- **Windows.** A long interval is cut into windows of 2,000 revisions, so commits are released early and the start moves ahead of the compaction. Each costs a list, so a large kind gets longer ones.
- **Kinds share their events.** A kind counts only where every other running backfill has traced. That delays nothing, because no commit is released before the slowest kind has passed it.
- **The end is the revision that the 410 names.** A watch delivers the rest for free.
- **A concurrent watch.** An event that it delivers explains a revision, which would hide the deletion of a transient object. So a backfill stops once the watermark has passed it. The randomized unit test finds this without the check.
- **A restore of etcd.** The list at the start gives a digest, which the state compares with its own before it applies a later event.
  The same check follows 5 s without a watch. An agent that is paused during a restore gets no 410, and sees a failed probe only if one was in flight: without the check, one of two runs did not start the new epoch in 60 s.
- **Pings** after 0.5 s, with a timeout of 1 s, set on the transport. client-go's environment variables take whole seconds and are global. A page whose connection fails is repeated, since a false timeout would otherwise discard a whole load.

## Wrong guesses

- **The margin.** A busy cache drops history while the backfill runs. The first margin was a multiple of the missing interval, which shrinks as the backfill comes close: pods needed six backfills in a row, and 30 s for the last five. It now doubles.
- **Waiting for the tick.** After a lost connection the watches waited up to 0.9 s, and a custom kind waited for its cache before it backfilled. The slowest alert of the benchmark was 7.0 s after a power loss and 5.2 s after a freeze.
  Both now start at once. Afterwards it was 4.6 s and 4.9 s on 1.34, and 7.3 s and 4.6 s on 1.37. The two changes were measured only together, at a load average of 100 instead of 30, so their gain is not established.

## What remains

- **Holes times kinds.** With 20,000 pods and 100 holes a second, 3,742 revisions took 76 s for 16 kinds, at a load average of about 100 on 32 cores. The rate limit alone would allow about 26 s.
  No read-only request shows that a hole was another kind's write, except a watch of that kind, which the default permissions lack.
- **The floor after a power loss** is the ping's 1.5 s, and then 1 to 2.25 s for the first bookmark of a new watch. A shorter ping timeout would close healthy connections on a slow link.

## Traces waited behind counts

After a restart of the API server, the pods' backfill ended last: after 68 s, and the quiet kinds after 35 s. A trace makes its requests one after another, and each waited behind 16 counts of each of 20 kinds.
On an overloaded machine the pods' watch cache had dropped history by then, and the further backfills were hardly faster than the cluster's writes.
Counts now have their own queue before the shared limit, so a read or a list waits only for the counts that run. The limits are the same.
