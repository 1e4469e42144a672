# A peer copies a ledger with an undetected memory error (open)

**Found by** a review of the documented limits (a model).

**How it shows.** One bit of a limit is flipped on one node, and no result shows it yet. A peer with an empty disk copies that node's checkpoint. At the next
over-commit the two outvote the third node, which copies their state too. Further over-commits read `clear`.

**Cause.** [Digests cover results, not memory](confirmed-checkpoints.md).

**Fix.** None was built. It needs a digest of the whole ledger that the nodes compare at an agreed step before a copy. An experiment with 600 binds and unbinds gave
equal files for 1 and 4 shards and across reloads. But the format allows equal ledgers to differ in their order, and a digest that differed between healthy nodes
would dispute their cluster. Each node also writes its files at steps of its own, so no peer has the state to compare with; that needs a change of the protocol.

**Test.** `TestOpenBugCopiedMemoryErrorHidesAViolation`, an expected failure.
