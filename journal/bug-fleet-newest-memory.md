# Queries for the newest fleet alerts ran a node out of memory

**Found by** an independent tester (a model).

**How it showed.** 250 concurrent requests for `/v1/fleet/alerts?newest=10000` killed a node.

**Cause.** Each request kept 10,000 decoded alerts.

**Fix.** A first pass keeps only their positions, and a second streams them.

**Test.** `TestNewestFleetAlertsAreNotKeptInMemory`.

**Cost.** Such a query reads its alerts twice.
