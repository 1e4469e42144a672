# One node with an outdated token file ended every source

**Found by** a tester, who rotated a token while one of three nodes was down.

**Effect.** Both agents exited at that node's first 401, although the cell had quorum. After an outage with compaction, 57 of 57 violations were a lost window.

**Cause.** The client took any 401 or 403 for the cell's answer. The token file is each node's own.

**Fix.** Such a node counts as failed, and the refusal ends a call only once most nodes have given it.

**Test.** `TestTokenIsRefusedOnlyByMostNodes`.

**Cost.** A wrong token takes two requests to report. While most nodes are down, a sender retries it.
