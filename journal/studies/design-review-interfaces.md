# Design review: interfaces

**Problem.** The API, the client, the commands, incidents, the configuration and the Kubernetes agent passed their own tests.
This review, by a model that wrote none of that code, compared them with the documented promises. Each bug below has a test that failed before its fix.

## Bugs

| Effect | Cause | Fix |
|---|---|---|
| Lost page | The monitor returned at the first failed ledger query, and waited without a timeout for a blocked evaluator. With one standing incident, a stalled evaluator therefore suppressed the `cluster-unchecked` page about that stall. | A query has a 5 s timeout, and its failure only keeps incidents open. |
| Lost page | An alert after a maintenance window joined the muted incident. If the next review resolved it, nothing was sent. | The alert itself unmutes the incident. |
| False resolution | Above 64 subjects, an incident stayed open while its rule had a finding. But `capacity-shrunk` and `release-in-use` have none: findings list their subjects under other rules. | `Rule.ListFindingRules`. |
| `explain` said "no finding" of a standing condition | The same. | The same. |
| False resolution | An agent that loses access to claims sends a snapshot without them, so every device incident looked cleared. | An incident stays open while a coverage gap names its rule. |
| False critical alerts | A pinned limit was in the counter's raw unit. With the agent, `cpu` pinned at `4` was 4 millicores. | A pin is a Kubernetes quantity, converted by the published unit. |
| Amounts printed 1,000 times too large | A republish that omitted a charged counter also removed its unit. With converted pins that would have lowered the limit too. | A pool keeps the units of counters in use. |
| A revoked token kept its alert feed | Tokens were checked only at the start of a request. | Every write of a streamed reply checks the token. |
| Unbounded replicated state | Each distinct actor opened an incident. | From 5,000 open incidents on, alerts group by cluster and rule alone. |
| An action that the cell refuses, which stops the agent | A `schedulerName` that is not UTF-8 became the actor. Shown on a constructed pod only. | Such a bind has no actor. |

The first fix of the revoked token failed its test. A failed keep-alive ended only its own goroutine, on the assumption that every write error also cancels the request.

Applying a pin to an unknown node was removed with the conversion: the unit is unknown there, and guessing it gives the same false alert.

## Design changes

- Tables and the simulation's verification moved out of `cmd/plimsoll`.
- The validation of a cluster name, the selection of the newest epoch, the test for an unchecked cluster, the cancelable wait on a condition variable, the JSON request body and the cell tests' wait helper each had several copies.
- `deadcode` lists 11 functions that neither the command nor `bench` reaches. They stay, because tests or the OPA comparison use them: process control in `localcell`, stepping the simulator, and `actionfile.ReadAll`.
- The simulator's ground truth and `test/model` share one loop. It stays, because each model has to be independent.

## Not fixed

These were weighed on paper.

| Fault | Why |
|---|---|
| Kubernetes 1.34 allocates from an incomplete pool whose costs changed | Publishing the mix of generations drops a device that moves between slices. Merging with the last whole inventory needs history, which a resumed agent lacks. [Since fixed](../kubernetes-false-alerts.md#incomplete-pools). |
| A kubelet's reports of two pods commit in reverse order | The store does hold the over-commit. Only a timer could excuse it, and then two agents would produce different chains. [Now a warning](../kubernetes-false-alerts.md#reversed-kubelet-reports). |
| One stale request from an agent that lost its lease | A fence would have to order every tenant log against the lease in the control log. The worst result is a stated source fault. That was wrong, and the lease [is now a fence](../kubernetes-determinism.md#fencing). |
| A message that a webhook always refuses blocks those more than 256 positions later | Fixed later: see `incidents-and-delivery.md`. |
| Moving a cluster ends its incidents as `retired`, even if their conditions stand | Incidents and delivery cursors belong to a cell. Since fixed in part: the new cell reopens each under a new ID first. Handing one over silently would leave it firing for good where the cells have different receivers or labels. |
| A `cross-tenant-write` incident can resolve while a subject beyond its first 64 stands | That rule has no findings. |
| The request budget counts encoded bytes ([fixed later](../http-server.md#request-bodies)) | An empty selector is 2 bytes encoded and 48 decoded, so a 32 MiB request of them takes a calculated 768 MiB. It needs write access, and a limit on list lengths would let one tenant's policy stop the agent. |
