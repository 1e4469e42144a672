# The charts bound no memory

**Found by** a review of the manual's caveats (a model).

**How it showed.** A node that requested 4Gi budgeted 90% of its machine, and an agent's buffer exceeded its request in an outage. A kubelet evicts such pods first.

**Cause.** Nothing passed the request to the node, and the agent's request omitted the buffer and the recording.

**Fix.** Without a limit, the node's `GOMEMLIMIT`, the default of `--memory-limit`, is its request. A default limit was rejected: Helm would merge it with a user's larger request, which the API server refuses. The agent requests 1216Mi. It gets no `GOMEMLIMIT`, because it cannot refuse its cluster's objects and would only collect garbage without pause.

**Tests.** `TestNodeBudgetsItsMemoryRequestUnlessItHasALimit` and `TestAgentRequestsTheMemoryOfAnOutage` in `test/kubernetes`.

**Cost.** Each agent requests 768Mi more. A cell whose ledgers exceed half of its request must raise that.
