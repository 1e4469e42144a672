# `alerts --follow --newest N` exited instead of retrying

- **Found by** an independent tester (a model).
- **Symptom.** It exited with 2 if a node failed during the first N alerts, or the cell was not up yet. `--newest 0` printed the whole history.
- **Cause.** The newest alerts came from one query without retries, and 0 meant no limit.
- **Fix.** The query is repeated until it has given a position, from which the feed goes on. `--newest 0` is refused.
- **Test.** `TestFollowerOfTheNewestAlertsOutlastsFailures`.
- **Cost.** None.
