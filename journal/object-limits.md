# Limits for one object and one tenant

## The problem

On a real API server, a tenant with the role `edit` stopped both agents with one pod annotation, one NetworkPolicy of 54 KiB, one Service or one Ingress, and hid violations by
padding. The adapters took objects to be small and well-formed. Each such bug has a cheap fix of its own, but the next adapter would have the same ones.

## Options

| Option | Result |
|---|---|
| A timeout for each object | Rejected. Two agents would send different actions for one revision, and Go cannot end a running function. |
| A limit on the object's bytes | Rejected. 54 KiB stalled the agent for minutes, while a pod of 1.2 MB costs nothing. |
| A cap in each adapter | That is what 0.3.0 had. Two of the caps were the bugs: they dropped the last peer or path. |
| Work accumulated in each `Match` value | Rejected on paper. It needs no new parameter, but misses every result that is discarded, and every plan. |
| A meter in `Context`, passed to each operation on regions, that ends the call with a panic | Chosen. Indexes, bodies and gaps charge for themselves, so a new adapter is bounded unless it has a nested loop of its own. |

## What a failed call leaves

The mapping must equal that of an agent which has just loaded the cluster, so the agent cannot keep an object's earlier output. Instead it contributes a placeholder under the
object's own keys. That is never sent, but its end is a removal, and a snapshot lists it in `omitted_sources`. The ledger thus keeps the policy, binding, claim or pod.
Holds whose keys come from the content, such as a route's hostnames, have no placeholder beyond the part that was evaluated. The cell keeps that tenant's incidents open instead.

The first design dropped all output of a failed call. That can oscillate: a policy publishes a query, the answer makes it too expensive, the query is withdrawn, and it is cheap again.
A failed call therefore keeps what it has published so far, and only its gaps are dropped, because adapters add those in the order of maps.

## The sum for one tenant

Summing exact costs would mean evaluating every object in full before refusing it. Instead a call that crosses a threshold requests one of its tenant's slots, through an ordinary index,
and ends there without one. The cost of a tenant is at most 128 KiB for each check of each object, plus 256 times 1 MiB and 8 times 8 MiB. Size and work have separate limits, because
the platform's policies can make each of a tenant's thousands of pods slow without making it large.

The first version charged the platform's denials to the tenant all the same. On a real API server, an AdminNetworkPolicy with 100 denials left all but 8 of a tenant's small policies unevaluated.
Now peers in the policy's own namespace are dropped before the denials split them, and the limit grows with the platform's terms, up to 32 times. On such a cluster a tenant can use that allowance too.

Not bounded: the number of ordinary objects, and the rate of writes. Both are the API server's to limit, with quotas and flow control.

## Paging

An existing gap's partial rule would have kept every tenant's incidents of that rule open, and one incident for the cluster would have let a tenant hide any later loss. So the gap names the
tenant, and the cell has one incident for each. One weakness remains: if another loss of coverage begins and ends meanwhile, its incident resolves only with the last such object.

## Measurements

At feature versions 2 and 3, the actions, histories and snapshots of all verdict scripts equal those of 0.3.0, byte for byte. The policy oracles agree on 2,000 sets.
About 3,000 seeded mutations had three failures, each from a name that no API server accepts. A gap's rule of over 512 bytes and an endless split of a pool with one huge device are fixed.
A slice with an overlong device name still gives an invalid pool, so the test mutates only the lists of a slice.

`BenchmarkLoad` (150,000 pods), twice each on a machine with a load of over 250:

| | CPU time | Heap for each pod |
|---|---|---|
| 0.3.0 | 13.5 s, 13.0 s | 1,390 bytes |
| With the limits, and every namespace among the senders | 13.7 s, 14.3 s | 1,463 bytes |
