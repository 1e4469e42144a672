# A drain left the cell's own incidents open for good

- **Found by** the tester of the operator's tools.
- **Symptom.** The page for `data-loss` never resolved once its cell was drained and switched off.
- **Cause.** The removal waited for undelivered notifications, but not for open incidents without a cluster, which no move takes along.
- **Fix.** The removal is refused while such an incident matches a receiver. The error names it.
- **Test.** `TestCellWithAnOpenIncidentIsNotRemoved`.
- **Cost.** The drain fails after 30 s, with its clusters moved, and must be repeated once the incident has resolved or is closed.
