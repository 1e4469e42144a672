# A drain shortened the retention of alerts

- **Found by** the tester of the operator's tools.
- **Symptom.** Alerts that were due to stay for 90 days expired at the shorter `alert_age` of the directory's cell.
- **Cause.** An archive expires by the settings of the cell that keeps it, and nothing compared the two.
- **Fix.** The drain is refused, at its start and again before the removal.
- **Test.** `TestDrainThatShortensTheRetentionOfAlertsIsRefused`.
- **Cost.** The operator must align `alert_age` first. The load of a cell has the field `alert_age_ns`.
