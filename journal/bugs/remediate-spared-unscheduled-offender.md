# `remediate` evicted nothing for an unscheduled offender of a quota

**Found by** a tester (a model).

**How it showed.** The plan had no eviction, and the exit code was 1.

**Cause.** A quota charges a pod from its creation, but the ledger has only bound pods. The planner took the holder for one that no eviction ends.

**Fix.** It takes the pod's UID, namespace and name from the quota's holder. The check before `--apply` accepts a finished pod if only `count/pods` charges it.

**Test.** `TestPlanEvictsAnUnscheduledOffenderOfAQuota` in `internal/response`, and `TestRemediateEvictsAnUnscheduledOffenderOfAQuota` on a real API server.

**Cost.** None known.
