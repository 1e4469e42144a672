# A restore of etcd that took under 5 s was missed

**Found by** an independent tester (a model), on real processes.

**How it showed.** With the etcd source, a standing over-commit of the restored history never alerted, and the cluster read `clear`.

**Cause.** The history was verified only after 5 s without contact. The etcd client resumes its watches on a new connection without an error. The API server source had the same timeout, and took a comparison at a compacted revision for a match.

**Fix.** The etcd source counts its connections. No batch is applied across a change of that count: the state is first compared with the store, by the digest of every kind and by the newest write. The API server source compares each built-in kind after any failed connection, and repeats an impossible comparison at the next watermark.

**Test.** `TestHistoryIsVerifiedAtEachReconnection` in `internal/source/agent`; `TestDigestPrecedesTheEventsOfANewConnection` and `TestDigestAtCompactedWatermarkIsRepeatedAtTheNext` in `internal/source/kube/apiserver`.

**Cost.** One list of every kind at each reconnection, during which commits wait. After a restart of an API server the backfill already made that list. Not measured in a large cluster.
