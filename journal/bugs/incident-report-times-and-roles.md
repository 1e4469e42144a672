# An incident's report had missing exposures, and wrong times and roles

**Found by** a tester, who compared reports with the actions sent to real cells.

| Effect | Cause | Fix |
|---|---|---|
| 4 exposures for 8 over-committed nodes, without a note | An alert lists four subjects of a rule. | The report takes the others from the replayed ledger, up to 1,000, and otherwise says that some are missing. |
| A condition began after its alert. | A condition from before the incident got a time of evaluation, and the alert a commit time. | An event without an action is no later than the next action. |
| A repair in the next epoch left no end. | Only the first epoch was exported. | The replay continues in later epochs while a condition stands. |
| A pod whose growth raised an alert stayed a victim with its former charge. | An exposure was keyed by its object alone. | Another charge starts another exposure. |

**Test.** `TestIncidentReportFollowsEverySubjectEpochAndCharge`.
