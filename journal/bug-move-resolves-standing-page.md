# A move, or a restore after one, resolved a page that still stood

**Found by** an independent tester (a model).

**How it showed.** A cell that was restored from before a move resolved an incident that was open in the new owner. Moving an unchecked cluster
resolved its page, and paged again a minute later.

**Cause.** The restored cell had no record of the handover, and so resolved at every receiver. Every `cluster-unchecked` incident stayed behind, not
only one that the move had caused.

**Fix.** A cell that frees a cluster without a handover sends nothing for its incidents. Only an incident about a cell's own wait for a move or for
the directory stays behind.

**Tests.** `TestRestoredSourceDoesNotResolveMovedIncident` and `TestUncheckedIncidentMovesWithItsCluster`.

**Cost.** If the cell was lost before a receiver of only that cell accepted `moved`, the restored cell does not send it.
