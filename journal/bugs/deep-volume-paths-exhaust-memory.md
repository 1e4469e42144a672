# Deep volume paths exhausted every node

**Found by** a tester (a model), on a cell of three with 3 GiB each.

**How it showed.** 23 pods with 900 deep `subPath`s each made a ledger that counted 33 MiB and held 2,964 MiB. Every node was killed, and again at each restart.

**Cause.** The index of nested volumes listed a volume under each of its up to 500 prefixes, and counted as 0 bytes.

**Options.** Counting the index would have changed the size of a ledger, and with it the step at which a log of release 0.3.0 stops. The memory would still have been quadratic in the name.

**Fix.** The index is one B-tree of handles in name order, in which the volumes below another are a range. It takes about 8 bytes a volume and changes no result, so an old log replays.

**Test.** `TestDeepVolumePathsTakeNoMoreMemoryThanFlatOnes`. The model's tests cover the nesting.

**Cost.** None: `BenchmarkVolumeHolders` takes 86 ms, and took 95.
