# Retention deleted far more than its limit required

**Found by** an independent tester (a model), on release 0.1.0. The rewritten core had the same faults.

**How it showed.** Lowering the size limits to 90% of the retained size deleted every alert and verdict. Moving a cluster that filled its cell's limit deleted
every verdict in the target. A move there and back deleted most verdicts of a cell at 80% of its limit. After a move, `explain` called a retained alert expired.

**Cause.** Data expires in whole segments. They were sized by the limit at the time, 128 MiB by default. An import was one segment, and the copy that it
replaced stayed counted. The `seq` in an imported violation was compared with the target's own feed.

**Fix.** Segments are 1/64 of the retained size, and are joined as that grows. A size limit removes no segment that would leave less than 80% of it.
Each segment records what each epoch added. So a deletion subtracts exactly that, and a move merges the cluster's segments into the target's by age. Release 0.1.0
recorded no such sizes, so a move estimates those from the stored bytes. An imported violation without a local alert reads 404, after which the client asks the fleet.

**Rejected.** Cutting a segment by interpolating its versions: versions can jump, so that could still delete all of it.

**Tests.** `internal/alerting/verdict/timeline_test.go`. Each fails without the fix.

**Cost.** A checkpoint has up to twice as many segments, with one more entry for each active epoch. A transfer has one more record. A size limit can be exceeded
by one segment. Speed was not measured.
