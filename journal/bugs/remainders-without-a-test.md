# Open parts of bugs that have no test yet

These are what the fixes of feature version 4 left, as their authors reported it. None has an expected-failure test, so the known issues do not list them.

| Area | What remains |
|---|---|
| The key for terms | It is stored in clear. With a `write` token it still stops a cell. |
| Moves with an archive | A store that is down refuses every move. A slow one can pause a cluster for 10 s in each of five attempts. |
| Access | A token holder can use up the connections. An ID token above 32 KiB gets 431. Two issuers that publish one key are not compared. An empty field of a JSON body means "absent". |
| Tenants' objects | A tenant's write rate and number of ordinary objects have no bound. Its approximated Calico or Antrea policy keeps other tenants' incidents open. |
| Sources | A source cannot find its cell's successor if every cell that it knew 30 s earlier is gone. |
| Index periods of release 0.3.0 | `usage` reads them until they are rebuilt. |
| Repeated pages | An alert can repeat at a change of epoch with a late request. After a restore, alerts in flight get another `raised_at`. |
| Catch-up | From reading: a node whose leader has truncated the entries that it needs copies a checkpoint, whatever history its peers have. |

At a load average of 150, two fault scenarios reached their timeouts in one run, and passed on a less loaded machine. `LiveDamage` was reading the verdicts of a restored node. `LostHistory` found no moment without a gap, although its clusters advanced.
`RollingUpgrade` failed once without `-short` at such a load, and its output was not kept. On an idle machine, it and 19 other scenarios of three nodes passed with their time limits at 84b8c6cf.

Two observations have no cause yet. `TestNewClustersGoToTheirPinOrTheLeastLoadedCell` failed once at a load average above 150, and then passed 45 runs.
In a 20-minute mix of loads with 23 node faults, one alert of the quiet cluster took 32 s.

These were each seen once, or only read, and have no reproduction yet:

- A cell at 98% of its CPU time moved no cluster for about 35 s.
- `remediate` took over 60 s for 22,000 conditions.
- With 20 requests in flight and no API Priority and Fairness, the agent's discovery drew 80 to 140 replies with 429, against 8 before it probed all kinds at once.
