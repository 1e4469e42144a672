# One cluster's incidents kept other clusters from paging

**Found by** a review of the documents (by a model).

**How it showed.** With 5,000 incidents open in one cluster, three distinct breaches in another gave one page.

**Cause.** The bound on open incidents counted the whole cell, and above it every breach joined a storm.

**Fix.** Each cluster can open 32 incidents whatever the others have.

**Tests.** `TestIncidentsOfOneClusterDoNotSuppressPagesOfAnother`.

**Cost.** The bound on the replicated state grows by 32 incidents for each cluster.
