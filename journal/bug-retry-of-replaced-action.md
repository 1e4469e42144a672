# An identical retry of an action that a snapshot had replaced was a source fault

**Found by** an independent tester (a model).

**How it showed.** A requested snapshot had the version of a waiting action. A retry of that action gave `conflicting-duplicate`, and the cluster went from `current` back to `needs-snapshot`.

**Cause.** The history had one digest for the version. The same held for the snapshot's parts if the action was evaluated first.

**Fix.** The chain also keeps the digest of the one that it drops, until the history expires.

**Test.** `TestRetryAfterReplacementIsNoFault` in `internal/engine/chain`, and `test/model`, which had the same mistake.

**Cost.** The chain's state has the field `replaced_digests`. A cell that replays a log of an earlier commit with such a retry does not compute the stored fault.
