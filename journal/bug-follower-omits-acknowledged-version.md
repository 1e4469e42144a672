# A follower's status omitted a version that it had acknowledged

**Found by** an independent tester (a model).

**How it showed.** It acknowledged version 200 on the reply of the leader, before it had the entry. The other nodes failed, and it said "unchecked up to 1".

**Cause.** The status learned versions only from the entries in its own log.

**Fix.** A node records the highest version that it acknowledges. Without quorum, the status includes it unless that entry is known to be dispatched. The record does not outlast the process.

**Test.** `TestFollowerReportsWhatItAcknowledgedWithoutHavingTheEntry`.

**Cost.** One map update under a lock for each cluster of a request.
