# Kubernetes agent: proving commit order

## The problem

Kubernetes has one watch for each kind. In the recorded scheduler trace 8% of events arrived after a later revision of another kind, and arrival order gives a false
`unallocated-claim`. An event may be emitted only when every other kind has proved that it has nothing earlier, and an idle kind says nothing.

## Through the API server

| Proof | Verdict |
|---|---|
| A fixed delay | Not a proof. A slow watch gives a false alert. |
| Ordinary bookmarks | Sound, but one a minute. |
| A consistent list | Unsound: it shows that the server's cache has the events, not that the watch has delivered them. |
| A canary write for each kind | Sound and fast, but needs write access to pods and nodes. |
| **Short watches, and a list that advances idle caches** | Chosen. |

The watch cache (`k8s.io/apiserver/pkg/storage/cacher`, v0.34.3) sends a bookmark 2 s before a watch's timeout, from one-second buckets, on a timer of 1 to 1.25 s.
My first plan was to start the next watch at each bookmark. The source shows a flaw: no bookmark is sent if the revision has not moved, so in a quiet cluster the watch would idle
until its timeout, and the next commit could wait more than 3 s. Starting a watch every 0.9 s, whatever the others do, puts one in every bucket. The merge drops the repeated events.

The list that advances a cache reads a namespace that does not exist. A cluster-wide list with `limit=1` would make the server collect every pod first.

I predicted a median of 0.9 s and measured 1.24 s. The likely reason is that each kind has its own timer, and the merge waits for the last of seven.
The p99 was 1.64 to 1.66 s in three runs whose CPU contention differed widely, so the server's timer sets it, and tuning the agent would gain at most the 0.5 s probe interval.

With two API servers behind a proxy that picks one at random for each request, the actions equal those of the etcd source.

## Through etcd

The first version had all seven watches on one gRPC stream, and one progress request for all. It passed every test. Reading etcd 3.6.17 and its client showed two faults:

- A progress notification goes to every watch of its stream, and the server sends it from another queue than the replies that create watches. A watch created just after the
  notification was computed can receive it before its own backlog: a false proof. The client re-creates watches by itself after a reconnect, so the agent cannot order around it.
  I did not reproduce it. Each kind now has its own stream, which costs up to seven requests in each 10 ms instead of one in 5 ms.
- The client buffers without a bound what its caller doesn't read, so a full action buffer would only have moved the growth. A watch is now closed after blocking for 1 s, and reopened at its watermark.

A real etcd 3.4.9 is refused with the reason.

## Heartbeats

A linearizable read that started at time t and returned revision R proves, once the merge has passed R and those actions are acknowledged, that everything before t is delivered.
A heartbeat needs such a t within 2.5 s. With the API server the age of the newest proof peaks near 2.4 s by the timers' arithmetic, so a lower limit would drop heartbeats of a healthy agent.

## Runs

16 of 32 vCPUs (AMD EPYC) on a shared machine with a load average of 80 to 170. Each latency run has 250 over-commits by the real scheduler.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Commit to alert, API server: p50 / p99, ms | 1,242 / 1,655 | 1,248 / 1,655 | 1,249 / 1,637 |
| Commit to alert, etcd: p50 / p99, ms | 16 / 27 | 22 / 50 | 21 / 54 |
| Pod submission to alert, etcd: p99, ms | 66 | 155 | 152 |
| Top write rate: namespace updates / pod lifecycles, per s | 3,193 / 2,759 | 1,182 / 1,041 | 1,379 / 1,119 |

The commit is timed by a separate etcd watch, which is itself slightly late. The submission time includes scheduling and is an upper bound.
The write rate was limited by the control plane and by contention, never by the agent, so the agent's own ceiling is unknown.
The etcd source uses about twice the CPU of the API server source under load. I have not profiled it; it sends many small requests where the other sends about one a second.

On two cores the test suite took 286 and 299 s, with 412 s of user CPU each. With `GOGC=400` it took 282 and 321 s, with 379 and 407 s: no gain outside the noise, so it was removed.
