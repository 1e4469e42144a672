# One cluster's alerts expired those of other clusters

**Found by** a review of the documented limits (a model), and reproduced by an independent tester (a model).

**How it showed.** One cluster raised more than `retention.alert_bytes` of alerts. Another's only alert, which was seconds old and undelivered,
read 410 and never reached its webhook.

**Cause.** The feed has no gaps, so its size limit removes the oldest alerts of every cluster.

**Fix.** With each full block of the feed, every cluster's alerts in it are also written to a key range of that cluster. These copies share a further half of
the limit, and the cluster with the most loses its oldest. Reads by ID, queries for one cluster and webhooks fall back to them.

**Failed attempt.** The first version wrote a copy for each result. Single alerts do not compress, so a returning node fetched too much, and
`TestNodeFetchesOnlyTheHistoryThatItHasMissed` failed. It also counted the copies against the feed, whose expiry then depended on when a node had begun to write them.

**Rejected.** Copying at eviction reads old blocks, which a node lacks after a catch-up. Keeping whole blocks of the feed keeps up to 63 alerts of
the storm for each other one.

**Test.** `TestStormEvictsNoAlertOfAnotherCluster`.

**Cost.** Every alert is compressed and written twice, and alerts take up to 1.5 times the limit before compression; the speed was not measured. The store has
a new table. A reader without the filter `cluster` still gets 410. Alerts of release 0.1.0 have no copies, and a drained cell's archive has only its feed.

What remained is taken up in [what-clear-leaves-out.md](what-clear-leaves-out.md).
