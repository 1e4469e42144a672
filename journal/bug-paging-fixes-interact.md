# Faults in and beside the fixes of paging

**Found by** an independent tester (a model), who read those fixes and ran them on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Lost versions did not page during a loss of coverage | They joined its lasting incident | Events and conditions have separate incidents |
| A finding from the mode `record` did not page | Omitted subjects covered any number of findings | They cover only their own number |
| A warning that became critical during its delay paged twice, or despite a silence | A summary without subjects paged beside it | It becomes critical and pages itself |
| An excepted finding kept a summary open | All findings were counted | Excepted ones are left out |
| A silence missed a binding with several counters | Each counter lists only some tenants, and an omitted one no node | An alert with one scope is matched whole |
| A move resolved an open page after edits of the receivers | Destinations differed between cells, and a removed alias got `moved` | They are paired by URL and name, and the alias gets nothing |
| A new receiver paged with a removed one's labels | Labels were frozen for unsent incidents too | Only sent ones keep them |
| `notifications-dropped` stayed open after a rename | Its condition has the name | A rename ends it |
| `PlimsollNoQuorum` stayed after a change of labels | Its end had the new ones | The report's labels are stored |
| A restored source reopened a moved cluster's alert | It posted before it knew its clusters | It repeats openings only for clusters that it owns |
| A refused trial restore paged while the directory restarted | Only the last answer counted | A refusal lasts for the process |
| `PlimsollDeliveryFailing` fired for a removed instance | The rule read only requests | It requires a configured receiver |

**Tests.** `interactions_test.go` in `internal/alerting/incident` and `notify`, `internal/fleet/trial_restore_test.go`, and the tests of the Prometheus rules.

**Cost.** Three optional fields. A removed instance that is no alias keeps the alert of an incident that then moves.
