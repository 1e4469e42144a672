# A cross-tenant write was missed after a namespace changed its tenant

- **Found:** A test on a real API server: with the agent paused for 14 s, or after an outage of the API server, two of three writes never paged. After a restore of etcd, the owners stayed stale for good.
- **Cause:** An ownership ended when the agent saw the change, and an excused write was never checked again. After a restore, the API server accepted a watch from the abandoned history.
- **Fix:** An ownership ends at the time of the new label in `managedFields`. The newest excused write of each writer is kept, and checked again when an earlier change arrives. Each watch of namespaces follows a list. Reading the namespace of each write was rejected for its load on the API server.
- **Test:** `TestWriteThatALaggingWatchExcusedIsCheckedAgain`, `TestNamespacesAreListedAgainAfterEachWatch`.
- **Cost:** Up to 50,000 kept writes, and one list of the namespaces' metadata every 5 to 10 minutes. A label that only a webhook sets has no time, so its change still counts from when the agent sees it.
