# Brief losses of quorum kept an unchecked cluster from paging

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** A cluster had a gap, and the cell lost its quorum for 2 s every 40 s. Nothing paged in 200 s.

**Cause.** The timer of a cluster was forgotten whenever its reason was `no-quorum` or `catching-up`.

**Fix.** The timer runs until the cluster is current. Only the newest outage is left out of it, since the backlog after one long outage would
otherwise page for every cluster at once.

**Tests.** `TestLossOfQuorumDoesNotRestartUncheckedTimer`.

**Cost.** None.
