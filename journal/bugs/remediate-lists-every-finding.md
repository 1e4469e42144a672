# `remediate` took 8 GB for 4.5 million findings

**Found by** a model's test of a cell with own rules that every object breaks.

**Cause.** The planner built every finding of the cluster at once, to select those of one incident.

**Fix.** It reads 1,000 at a time. A plan covers 20,000 conditions and counts the others, which a repetition plans.
For one of 500,000 over-committed nodes, the peak of the Go heap fell from 1,191 to 168 MiB, in one run each. Both took 13 s.

**Test.** `TestPlanCountsTheConditionsBeyondItsLimit` in `internal/response`.

**Cost.** An incident with more conditions needs several plans.
