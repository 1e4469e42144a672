# With the shipped route, a pair of Alertmanagers lost or repeated pages

**Found by** an independent tester (a model), with Alertmanager 0.25.0.

**How it showed.** Without any fault, four of eight incidents paged again just after their resolution. And an incident that opened and ended while both instances were down never paged, if they returned 7 s apart.

**Cause.** The route's `group_interval` was 10 s. The second instance copies a firing alert and waits 15 s, in which the first could send the resolution. The interval is also the timeout
of a notification, and a starting instance waited 16 s for its gossip to settle. Its next flush had only the resolved alert.

**Fix.** The interval is 30 s. Each option ran once against both cases, on real instances:

| Option | Repeated pages of 8 | Page after the outage |
|---|---|---|
| 10 s | 4 | Lost |
| 20 s | 0 | Sent |
| 30 s | 0 | Sent |
| 10 s, with `--cluster.peer-timeout=3s --cluster.settle-timeout=5s` | 0 | Sent |

20 s leaves no margin, and the flags affect every user of an Alertmanager.

**Test.** `TestShippedRoutesOutlastTheWaitsOfAnAlertmanagerPair` checks only the value.

**Cost.** A resolution reaches on-call up to 20 s later than before. Operators must update their copy of the route. By reading, instances whose flushes are out of phase can still repeat a page, which the manual now says.
