# One duplicate stopped a cluster whose history no node had

**Found by** a review of the manual's caveats.

**Effect.** After all disks were replaced without waiting for `serving`, one resent old action kept its cluster `unchecked` for good. If it was older than the digests, it stopped the whole cell.

**Cause.** Evaluation waited for the duplicate's digest, and publication for its verdict. Each node asked its peers forever, and could not tell a busy peer from one that lacks the entries too.

**Options.** A log entry that expires the history comes too late, because the duplicate precedes it in the log. Never waiting would give different results on nodes that have the history and nodes that do not.

**Fix.** A refusal says whether the peer lacks the whole span itself. Fetching ends with equal missing spans on all nodes, so a span that every member reports as missing is lost on each, and all treat it as expired.
The duplicate's version reads `unchecked`. A member that is down may have the history, so the others still wait for it. If an old disk returns with the history, the vote on digests decides.

**Still open.** The history itself is gone once its last copy is erased, and moves are refused until it expires.

**Tests.** `TestDuplicateOfLostHistoryDoesNotStopItsCluster`, `TestHistoryOfAStoppedNodeIsNotLost`, `TestOpenBugLostHistoryBlocksMoves`.
