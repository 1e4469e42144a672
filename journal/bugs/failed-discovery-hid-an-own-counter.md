# An agent whose discovery failed ignored a new own counter

**Found by** an independent tester (a model), with an API server that answered in 300 ms.

**How it showed.** 110 s after `config apply`, an over-commit of the new counter read `clear`, and the agent had logged nothing.

**Cause.** The periodic check ignored every failed [discovery](slow-api-server-stopped-agents.md), and with it the inputs that the cell had supplied.

**Fix.** It logs the failure, and compares the cell's inputs under the former scope. If they differ, the agent connects again, and the cluster is `unchecked` until that succeeds.

**Test.** `TestInputsOfTheCellAreFollowedWhileTheDiscoveryFails` in `internal/source/kube`.

**Cost.** An agent with the etcd source stops if its own counters change while no API server answers.
