# A source that lost the coverage of a rule paged nobody

**Found by** a review of the documents (by a model).

**How it showed.** An agent lost its permission to read network policies for 90 s. The cluster stayed `current` with a note, and nothing paged.

**Cause.** Only versions that were missing from the chain opened an incident.

**Fix.** Each window of lost coverage opens or joins the warning `window-lost`, which stays open until the coverage returns or a new epoch begins.

**Tests.** `TestLossOfCoveragePagesOnceUntilItEnds`.

**Cost.** One more field for each cluster.
