# `cells list` showed a former owner

- **Found by** an independent tester (a model).
- **Symptom.** The first node of `--server` was cut off from its peers during a move. The command showed its cell map, with exit code 0.
- **Cause.** `GET /v1/cells` needed no quorum.
- **Fix.** A node that is not ready although its cell is refuses the whole map, as it does a fleet-wide query.
- **Test.** `TestCellIsAddedWhileANodeOfTheDirectoryIsPartitioned`.
- **Cost.** Such a node takes up to a second to answer.
- **Limit.** A node that reaches no ready node of its cell still answers, because clients and operators need the map in an outage.
  Another independent tester (a model) showed that a host which only the client reaches thus keeps the bug. `TestOpenBugIsolatedNodeServesItsStaleCellMap` is the expected failure.
