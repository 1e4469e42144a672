# A status with only current clusters omitted a new one

**Found by** the fault suite, once, on an overloaded machine, and by reading the code afterwards (a model).

**How it showed.** `TestMigration/Interrupted` reported that at 5.9 s a node "calls a cluster current, but omits the acknowledged cluster".

**Cause.** That scenario runs release 0.1.0 for at least 10.5 s, so the reply came from that release. It lists a cluster only from its first published
result on. The failure was not reproduced; this follows from the time and from the code of that release.

This build lists a cluster as soon as it reads the entry, but had a narrower form of the error. A node that lagged in one action log stayed `ready`, and omitted
a cluster that was new in that log and had no result yet. With no other cluster in that log, `status --exit-code` gave 0 and the fleet read `current`.

**Fix.** The status names such logs in `behind_shards`. The exit code is then 3, and the fleet's status calls the cell `behind`. A node also lists what it has
acknowledged itself in such a log, which it did only without quorum. The clusters of other logs stay `current`, as promised.

The history checker no longer requires this of release 0.1.0. It checks every reply that ends after the first start of this build.

**Test.** `TestStatusThatOmitsANewClusterSaysSo`, `TestCheckAllowsAnOmittedClusterOnlyBeforeTheUpgrade`.

**Cost.** One field. A stalled action log makes the exit code 3 even if it has no cluster.
