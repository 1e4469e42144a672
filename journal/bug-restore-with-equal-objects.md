# A restore of etcd with equal objects started no epoch

**Symptom.** etcd was restored, and passed the agent's cursor before the agent read it again. Both histories had only short-lived objects after the backup. The new history's commits had the verdicts of the former one.

**Cause.** The cursor identified a history by the objects at its end.

**Fix.** The cursor also has a witness: the revision and UID of the newest write. An agent that resumes watches from there to the cursor, and requires exactly that write. So does one whose probes have stopped for 5 s, as in a pause.
Deletions need no witness: a short-lived object has a write, and a lasting deletion changes the digest. If the witness is compacted, a binary search finds the oldest revision, and no write may follow that.
The write is also read from etcd by its name, which finds a watch cache that has kept the abandoned history.

| Attempt | Outcome |
|---|---|
| Read only the witness by its name | Not built. It misses a restore in which only the new history has a short-lived object. |
| Verify whenever two batches are 5 s apart | Dropped. The windows of a long backfill are that far apart, so each would be read twice. |
| An unbounded watch | Dropped. After a restart of the API server it would backfill 2,000 revisions to verify a few. The receiver now states its end. |

**Cost.** One more set of watches at each resumption, until their first bookmarks.

**Remaining.** Short-lived objects of custom kinds are no witnesses, because a second watch of such a kind can mark it as failed. Commits that the restored etcd has already compacted cannot be compared.

**Test.** `TestRestoreWithEqualObjectsStartsEpoch` in `internal/source/agent`.
