# A snapshot for changed flags absorbed the next commit

**Found by** an independent tester (a model).

**Symptom.** An agent stopped just after an action. The next commit released a claim in use, and the agent started with another flag. That version was `safe`, with no lost window.

**Cause.** Such a snapshot takes the version after the last action. If that revision had an action of its own, the snapshot stood for it, and a snapshot is evaluated by fewer rules.

**Fix.** An agent whose permissions or own counters change first follows commits until a version is unused. One that stops does so for up to a second.
If there still is none, the successor compares the mapped state before and after that revision. If it differs, the revision becomes a lost window.
Sending that one action under the new mapping was rejected: the ledger still has the objects of the old one, so its verdict could be wrong.

**Test.** `TestSnapshotForChangedScopeHidesNoAction` and `TestChangedScopeWaitsForUnusedVersion` in `internal/source/agent`.

**Cost.** In the remaining case, two more loads of the cluster and perhaps a lost window. A stop takes up to a second longer.
