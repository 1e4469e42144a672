# A drain shortened the retention of alerts

- **Found by** the tester of the operator's tools.
- **Symptom.** Alerts that were due to stay for 90 days expired at the shorter `alert_age` of the directory's cell.
- **Cause.** An archive expires by the settings of the cell that keeps it, and nothing compared the two.
- **Open.** A guard was written and passed its tests, but too late to be included. No attempt failed.
- **Test.** The expected failure `drain_shortens_alert_retention.py`.
