# One cluster's storm evicted the alerts of all others

**Found by** a review of the documents (by a model), and reproduced by an independent tester (a model).

**How it showed.** One cluster raised more than `retention.alert_bytes` of alerts. Another's only alert, which was seconds old and undelivered,
read 410 and never reached its webhook.

**Cause.** The feed has no gaps, so its size limit removes the oldest alerts of every cluster.

**Fix.** Each alert is also written to a key range of its cluster. These copies share half of the limit, and the cluster with the most loses its
oldest. Reads by ID, queries for one cluster and webhooks fall back to them.

**Rejected.** Copying at eviction reads old blocks, which a node lacks after a catch-up. Keeping whole blocks of the feed keeps up to 63 alerts of
the storm for each other one.

**Test.** `TestStormEvictsNoAlertOfAnotherCluster`.

**Cost.** Every alert is compressed and written twice, and alerts count up to 1.5 times the limit on disk before compression; not measured. The store has
a new table. Alerts of release 0.1.0 have no copies, and a drained cell's archive has only its feed.
