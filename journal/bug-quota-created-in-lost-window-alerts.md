# A quota that was created over existing pods in a lost window broke `quota-exceeded`

**Found by** an independent tester (a model).

**How it showed.** A quota of one pod was created over two pods while the agent was down, and the history was compacted. The snapshot alerted and paged.

**Cause.** A pod is charged only once a quota exists, so the snapshot's charges were new to the ledger.

**Fix.** A snapshot marks a pod's charges as `existing` if its `creationTimestamp` precedes that of each of its quotas and its spec was never updated. Commits are judged as before.

**Test.** `TestSnapshotBlamesNoUnchangedPodThatPrecedesItsQuota`.

**Still open.** The false alert remains for a pod that also has an older quota (`TestOpenBugSnapshotBlamesPodForItsSecondQuota`), was updated, or was created in the quota's second,
and for claims, Capsule's quotas and a key that is added to a quota. `existing` applies to a whole holder, and most of these objects do not show which change came first.
Exempting every limit that is new in a snapshot was rejected, because it would hide a quota that was created and then really exceeded in the window.

**Cost.** None.
