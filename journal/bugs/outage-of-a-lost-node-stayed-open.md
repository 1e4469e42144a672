# The page of a lost node's outage stayed open at a webhook (partly open)

- **Found by** reading the manual's caveats.
- **Symptom.** The nodes of a cell page for their lost quorum, and the cell is restored or fails over. The webhook never gets an end for those pages.
- **Cause.** An outage cannot be committed, so only its node's data directory has its key.
- **Fix.** The `incidents.reconciled` with the key `cell:NAME` also has `cell` and `nodes_without_quorum`, and ends the earlier outages of every other node.
  The exception keeps the page of a member that is still cut off, as after a forced recovery.
- **Test.** `TestReplacementEndsTheOutagesOfItsPredecessor`.
- **Cost.** Two fields, and no further message. A receiver must apply the new rule.
- **Open.** The cell sends no such list if only one node is replaced, or if it starts empty outside a fleet (`TestOpenBugLostQuorumOfANodeThatNeverReturnsStaysOpenAtAWebhook`).
  For the second no fix exists: a further unnamed cell at the same webhook has the same input, and would end the page of a node that still lacks quorum.
  For the first, each node could store the members that it has reported, and send a list when one leaves or the file is missing. That was not built.
