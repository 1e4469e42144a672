# The node ignored RLIMIT_DATA

**Found by** reproducers of earlier bugs, which cap a node with that limit.

**How it showed.** On 32 cores, large requests ended a node that was capped at 3 GiB.

**Cause.** The default of `--memory-limit` came from the cgroup or the machine alone, so the garbage collector kept more headroom than the cap allowed.

**Fix.** The default is at most 90% of `RLIMIT_DATA` at the start.

**Test.** `TestAvailableMemoryIsWithinTheDataLimit`.

**Cost.** None.
