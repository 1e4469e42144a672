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
- **The floor after a power loss** was the ping's 1.5 s, and then 1 to 2.25 s for the first bookmark of a new watch. A shorter ping timeout would close healthy connections on a slow link.

## Traces waited behind counts

After a restart of the API server, the pods' backfill ended last: after 68 s, and the quiet kinds after 35 s. A trace makes its requests one after another, and each waited behind 16 counts of each of 20 kinds.
On an overloaded machine the pods' watch cache had dropped history by then, and the further backfills were hardly faster than the cluster's writes.
Counts now have their own queue before the shared limit, so a read or a list waits only for the counts that run. The limits are the same.

## A slow backfill never ended

**Problem.** `TestContinuityThroughFailuresOfAPIServers/only-server-and-agent` exceeded its 3 minutes twice at a load average of 300 to 420.
It fails in the same way with all its processes on one core that two busy loops share. The API server then answers about 60 counts a second, and the test writes 115 revisions a second.

| Step, each added to the former | The 400 revisions of the outage, for a quiet kind; for pods | After 3 minutes |
|---|---|---|
| Before, two runs | 123 s; 146 s. In the other run 147 s, and the pods had not ended. | Failed twice. The pods' cache had dropped history, and their second backfill had 8,167 of 8,296 revisions left. |
| A watch from the backfill's end buffers events meanwhile, and the search for a transient's deletion begins near its creation | 120 s; 136 s | Failed. No second backfill, but 486 of 2,235 revisions of PodGroups were left. |
| A kind is not probed once its backfill has run for 2 s | 94 s; 102 s | Failed, with 86 of 3,015 revisions of PodGroups left |
| The agent requests each custom kind at its start, two runs | 84 s and 91 s; 93 s and 105 s | Passed twice. PodGroups needed 1,239 and 1,315 revisions, and the slowest alerts took 127 s and 147 s. |

Each row is one run unless it says otherwise, on a machine with other load. The first step is the one that matters in principle: the work is now that of the outage, however slowly it is done.
The search near the creation takes 5 reads for an object that lives for one revision, and bisection about 12.

The benchmark with 20,000 pods and a downtime of 10 s ran for both builds at once, at a load average of 100 to 150. The former exceeded 3 minutes in its first recovery, in a second backfill of pods.
The new one recovered twice, and exceeded them in the third, whose single backfill took 157 s.

**Wrong guess.** The check for a restore of etcd was suspected. It took 1.4 to 2.4 s with 20,000 pods, almost all for two lists of them, and under 4 s on the shared core.
It is slow only where no built-in followed kind was written for long, because it must count at each hole since that write. Doing that in the background was rejected: the cluster would read `current` before a restore is excluded.

**Dropped.** Listing both ends of the first window concurrently showed no gain after a power loss (6.2 s against 5.5 and 5.9 s). It also made the revision of a failed conversion depend on a race.

**What remains** is holes times kinds. At the limit of 2,000 requests a second, 100 holes a second and 20 kinds, an agent needs as long to recover as it was stopped.
[Tracing Leases](bugs/backfill-counts-every-kind-at-each-lease.md) explains most holes with one request instead of 20, and needs a further permission.

## The floor after a power loss, in release 0.3.0

A commit can wait up to 1.25 s for a bookmark that the failed server never sends, then 1.5 s for the ping, and then up to 2.25 s for the first bookmark of a new watch. That is 5 s.
A watch gets no earlier bookmark: the API server sends one 2 s before a timeout, and none for a timeout of 2 s or less.
The benchmark `power-loss` cuts the second server as soon as the first has returned, which can be before that bookmark, and gave 5.5 and 5.9 s. With 5 s between the failures, `isolated-power-loss` gave 4.7 s.
Counting instead of waiting for the bookmark would take 1.5 s for 150 holes, so it gains nothing. A ping after 0.25 s would gain as much, but closes the connection after a shorter stall, and was not tried.

## Under five seconds

The floor above equals the promise, so any list broke it. Three changes were made together:

| Change | Expected gain |
|---|---|
| Pings follow 0.15 s of silence. After 0.4 s a new connection is tried, and replaces the silent one only if it answers first. The ping's timeout still ends at 1.5 s, so no slow link loses its connection. | 1.1 s of the floor |
| Watches restart at once after any failed connection. They did so only after a ping's timeout, so a replaced connection cost up to one more interval. | Up to 0.9 s |
| Short watches run beside a backfill, so the wait for the first bookmark no longer follows it. | The shorter of the two |

The longest time to an alert, in seconds, alternately on an otherwise idle machine of 32 vCPUs. In the third pair the host withheld over 200 s of CPU time from each run.

| Fault | 57484ef7 | 6e530a0b |
|---|---|---|
| `power-loss` | 6.8, 8.1, 5.5 | 3.7, 4.7, 3.7 |
| `freeze` | 5.4, 5.8, 4.8 | 4.6, 4.7, 4.6 |
| `rolling-restart` | 3.2, 2.5, 2.9 | 2.7, 2.6, 2.7 |

The changes were not timed one by one. The first two ran once without the third at a load average of 150, where the backfill of PodGroups took 1.3 to 6.4 s instead of 0.5: 7.1, 5.7 and 5.3 s in the order of the table, against 7.6 and 9.6, 6.0 and 5.7 before.
That run showed the third. It also shows that the promise does not hold while the API servers are starved of CPU time.

**What remains.** A balancer gives a frozen server connections until its health check times out. The new connection can reach it too, and the ping's timeout then decides, which probably explains why `freeze` gained least.

**Not built.** A shorter timeout for pings would close healthy connections on a slow link. Watches on a second connection would double the events that API servers send, and a balancer can select the same server for both.

**Cost.** An idle connection sends about seven pings a second instead of two. An API server that stalls for 0.4 s while another answers is left, after which the agent lists each kind once.

## Recovery times of earlier builds

[Performance](../docs/reference/performance.md#failures-of-api-servers) has the current figures of `BenchmarkAPIServerFailure`. Each figure here is one run on 32 vCPUs that had other load, and the builds did not run at equal loads.

| Failure | Measure | 198df3b1 | With the later changes |
|---|---|---|---|
| The only API server restarts, with 20,000 pods | From its readiness to `current` | 6.4 s at a load average of about 40 | 15 s at 70 |
| The same, and the agent is stopped from 10 s before until that readiness | The same | 20 s at about 30 | 44 s at 70 |

With 5,000 PodGroups on an overloaded machine, the restart or freeze of one of several API servers delayed a page by 5.3 s and 5.5 s in two earlier runs.
