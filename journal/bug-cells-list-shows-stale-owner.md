# `cells list` shows a former owner (open)

- **Found by** an independent tester (a model).
- **Symptom.** The first node of `--server` was cut off from its peers during a move. The command showed its cell map, with exit code 0.
- **Cause.** `GET /v1/cells` needed no quorum.
- **Failed attempt.** A node that was not ready refused the map if it reached a ready node of its cell. Another independent tester (a model) showed that a fully partitioned host still answered,
  and that without quorum the check took the whole second that clients allow for a new route. It was reverted. Refusing without that check would leave clients and operators without a map in an outage.
- **Test.** `TestOpenBugIsolatedNodeServesItsStaleCellMap` is the expected failure.
