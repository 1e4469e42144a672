# A configuration of 14,000 pinned limits put every node into a crash loop

**Found by** an independent tester (a model).

**Symptom.** With about a thousand clusters, applying a valid configuration of under 1 MiB made all nodes run out of memory, again at each restart.
The first reproducer used retired epochs, which no longer have ledgers, so it passed until it was given distinct clusters.

**Cause.** Each ledger copied the pins into its own map. After a restart each cluster also decoded its own copy of the configuration from its file.

**Fix.** A ledger keeps a sorted list of pointers to the pins, and equal configurations are decoded once.

**Test.** `TestClustersShareTheMemoryOfPinnedLimits`.

**Cost.** A pin is found by binary search when a limit changes. Each cluster's file still has a copy of the configuration. Speed: not measured.
