# Services, routes, taints and stranded allocations

## Problem

Four model-labelled cases were stated gaps: an `externalIPs` entry and an EndpointSlice with the address of another tenant's pod, a route with another tenant's hostname,
and the allocation of a tainted device. An allocation that outlived its pods was invisible.

## Where a capture is found

| Option | Outcome |
|---|---|
| Every address and hostname is a hold, and the ledger finds the conflicts | Not built. A path or a wildcard overlaps others without being equal, so each route would hold all its ancestors. Each readiness change would become an action. |
| Compare the routes of each listener in pairs | Not built. It is quadratic on a shared Gateway. |
| The agent finds overlaps through its indexes, and states a counter only for those | Chosen. A cluster without a capture sends no further action. |

Each match is an index key that looks up its parent paths, under its hostname and under the wildcards that have a claim. That misses a wildcard with a longer path than the
specific hostname's, so a wildcard also marks its parent paths. A key publishes only its first two tenants, which is enough to know of another one.
`TestRoutesConflictExactlyIfARequestMatchesTwoTenants` compares the result with a model that sends requests.

`BenchmarkRouteCommit` adds and deletes one route on a listener with one route for each tenant (one run of 4, busy machine):

| Route | 5,000 tenants | 50,000 tenants |
|---|---|---|
| A new hostname | 0.08 ms | 0.12 ms |
| The first wildcard over all hostnames | 107 ms | 1,281 ms |

- **Precedence is not evaluated.** Whichever route wins, one tenant's requests can reach the other, at the latest when the winner is deleted.
- **A route without any hostname overlaps only its like.** It claims no name, and would otherwise conflict with every tenant of its listener.
- **A stale endpoint is `address-conflict`**, a warning, because routine work causes it. A tenant that forges a `targetRef` gains nothing: both rules page after 5 s.
- **The mapper marked every charge that another object's commit changed as existing.** A pod, a Gateway or a label can cause a capture, so these holders opt out, except at an adoption.

## Permissions that are older than the agent

The cell pages for each rule that a gap newly names, and cannot tell that release 0.2.0 never covered this one. A gap without rules would never page, not even for a revoked permission.
So the lease records which further kinds have been readable, and only their gaps name partial rules.

## Taints

Only the order of the taint and the allocation separates a fault from a drain. `timeAdded` has whole seconds, and an allocation usually has no time.
The commit of the allocation therefore charges an unhealthy counter. A snapshot lists the same holder without a charge and with another record, so the ledger keeps the charge.

## Stranded allocations

The agent's only clock is the creation of pods, and a removed pod has no time of its end. So it states the stranded claim at once, and the ledger times the counter with the table of unpublished limits.
The ledger's own listings would serve every source, but would put a timer on the path of each unbind.
