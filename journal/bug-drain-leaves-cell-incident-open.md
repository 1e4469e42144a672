# A drain left the cell's own incidents open for good

- **Found by** the tester of the operator's tools.
- **Symptom.** The page for `data-loss` never resolved once its cell was drained and switched off.
- **Cause.** The removal waited for undelivered notifications, but not for open incidents without a cluster, which no move takes along.
- **Open.** A guard was written and passed its tests, but too late to be included. No attempt failed.
- **Test.** The expected failure `drain_leaves_cell_incident_open.py`.
