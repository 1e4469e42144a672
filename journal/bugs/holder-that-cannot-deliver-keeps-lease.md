# A holder that could not deliver kept its lease

**Found by** an independent tester (a model), on real processes.

**How it showed.** The path to the cell dropped packets above 1,420 bytes. Renewals passed, and pages waited for the whole fault of 45 s.

**Cause.** A holder counted as stalled only with an empty queue.

**Fix.** It also does once a batch has waited for 3 s during which renewals succeeded, or a part of a snapshot for 30 s. The time doubles with each such takeover until a batch is delivered, because a cell that refuses the cluster refuses the standby too. The slowest page of the same run then took 5.1 s.

**Test.** `stall_test.go` in `internal/source/agent`.

**Cost.** While the cell refuses a cluster, its agents exchange the lease up to 12 times in the first five minutes, and each exchange is a load.
