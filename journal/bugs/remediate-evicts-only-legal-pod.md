# `remediate` evicted the only legal pod

**Found by** a tester.

**Effect.** On a node of 8 with binds of 6, 4 and 1, the plan for the third bind's incident evicted the 6.

**Cause.** Only charges since the incident's own first alert could be offenders.

**Fix.** Any charge whose action raised an alert for the counter can be, whichever incident has that alert.

**Test.** The case "offender of an earlier incident".

**Cost.** None beyond the requests for alerts.
