# Slow readers of incidents killed a node

**Found by** a test at the documented limits.

**Effect.** About 850 slow readers of 4,627 open incidents exceeded a container of 3 GiB.

**Cause.** Each reader kept a copy of the list.

**Fix.** A reader keeps the IDs, and describes one incident for each line: 1,000 readers now raise the node from 506 to 705 MiB. Any other reply that waits for its client counts its bytes against a shared budget of 256 MiB.

**Test.** `TestReadersOfIncidentsKeepNoCopyOfTheList`, `TestSlowReadersOfLargeDocumentsShareABudget`.

**Cost.** The subjects in a list are no longer of one moment. At first nothing in it was, which was [a bug](incident-list-mixes-moments.md).
