# A conflicting resend behind a gap took quadratic time

**Found by** an independent tester (a model).

**How it showed.** 60,000 actions waited behind a gap, and came again with `prev_version` 0. In release 0.1.0 the whole cell stopped, also after a restart. Since each cluster has its own task, only that cluster stopped.

**Cause.** `findLinked` began its search anew for each candidate whose first copy did not link, decoded the spilled blocks each time, and repeated all that at each heartbeat.

**Fix.** One pass collects the candidates, and a second finds their first copies. A search without a result is not repeated until the chain moves or a candidate arrives.

**Test.** `TestConflictingResendBehindGapDecodesEachBlockFewTimes`, which took 19 s for 5,000 actions before.

**Cost.** Not measured.
