# The vocabulary for GPU clouds

## Problem

Release 0.1.0 had 15 kinds, which filled the four bits of a block's kind field, and one commit gave one body. On a real API server it got 18 of 71 cases right.
Fractional GPUs, scoped quotas, queues, ports, addresses, volumes, role bindings and host access had no body at all.

## Who joins objects

Most checks depend on several objects: a pod and its quota's scopes, a pod and its node's deletion, a pod and the policies that select it.

| Option | For | Against |
|---|---|---|
| The ledger joins; an adapter sees one object | The agent stays trivial | The first draft needed label selectors on counters, expiry times with a store clock, holders that end with a node, and gaps by namespace selector. The ledger would store every pod's labels. Each mechanism needs a model, a stored form and documentation. |
| The agent joins what follows from the store's current objects | The agent needs tracked lookups anyway, for claims and pools. None of those four mechanisms is needed. | A new quota restates the pods of its namespace, which would read as an over-commit. |

The second was chosen, after the first had been specified but before it was built. One flag, `existing`, removes its drawback: the charge counts, and is not blamed.
The ledger keeps what needs history (frozen charges, UUIDs, a volume's tenants, retained limits), owners, or sums.

## Named counters

- **Families are a closed list.** A `put_family` body would let a source choose rules and defaults, but an adapter would then have to emit a shared object, and an undeclared family would read as safe.
- **A wildcard host port** is a reader-writer lock: specific addresses share the port and take their own address exclusively. Charging a large amount for the wildcard also works, but its evidence reads as nonsense.
- **Reservations and replacing workloads** are one mechanism. "The larger of the reservation and its pods" is recursive for a chain of replacements. "A holder counts for what its drawers have left" is not, and gives 12 for the chain 4, 8, 12.
- **A cycle of parents** must have an effect that depends only on the definitions, or a restored ledger could differ from the original. So every counter whose parents don't end within 8 steps is detached, not the one that closed the cycle.
- **They run in the router's goroutine,** not in the tenant shards and counter owners. A family needs one owner anyway, because of parents, and the `quota` family is most of the traffic. So two more stages would add two messages to each charge and no parallelism. The router also knows each namespace's owner at the right moment.
- **Evidence examines the 128 newest holders.** Finding the largest of all is linear, and so quadratic when a namespace of 10,000 pods goes over its quota. A cached ranking, as for nodes, needs pointers.

`BenchmarkCharges` replaces holders of one quota with three resources, in batches of 50. One run on a shared machine with a load average of 60:

| Holders | µs an action | With an alert for each put | Counted bytes for each holder |
|---|---|---|---|
| 10,000 | 2.5 | 42 | 255 |
| 100,000 | 2.5 | 49 | 255 |
| 1,000,000 | 3.6 | 48 | 255 |

The profile is flat, with hashing at 15%. Nothing here is prefetched yet, as the pods and claims are.

## UUIDs

Holds by UUID could live with the holds by name, in the owner of the pool. That misses a GPU that moves to another pool, because pools are sharded.
They are a tracker of their own instead, which reports only a UUID that is held under two or more names, so that an ordinary conflict is not reported twice.
An entry that is pending when it is allocated takes its UUID only when it is next restated. Tracking those would cost every source without UUIDs a record for each claim.

## Retained limits

A stateless agent that takes a snapshot while a kubelet restarts does not know that a pool ever existed. So retention is a property that is stated in advance (`retain`), and not a kind of deletion.
A first snapshot can also show a resource at 0 with pods that use it. A limit of 0 is then a false critical alert. No limit would last for ever on the many nodes that keep a resource at 0 for good. The limit is therefore what the snapshot's pods use.

## Encodings

Blocks store every field, so six more fields would cost each `bind` six bytes. A bit set of the added fields costs one before compression.
`go test ./action -bench .`, one run each on a shared and busy machine, for each action:

| | 0.1.0 | Now |
|---|---|---|
| Block of 1,000: bytes; encode; decode | 34.2; 410 ns; 334 ns | 34.4; 502 ns; 436 ns |
| Block of 10: bytes; encode; decode | 56.9; 1,895 ns; 1,386 ns | 63.4; 939 ns; 784 ns |
| Digest | 105 ns | 141 ns |

The second row is the gain of storing streams of up to 512 bytes uncompressed. The JSON rows, whose code did not change, moved by up to 28% between the two runs.

The block codec stays in the package `action`. It addresses fields through the same unexported schemas and arena as the JSON and binary codecs.
Moving it would need a second public or internal copy of that layer, and the types would still have to import it.

## Testing

The model was rewritten so that every rule compares the states before and after an action. It passed the earlier conformance cases and the recorded trace unchanged.
The expected verdicts of the 18 new cases were written from the specification, and the model agreed with all of them on its first run.

Generated histories then found these, all in combinations that no written case had:

| Fault | Fix |
|---|---|
| A pod that gained host access was recorded under the namespace of that `bind`, not its first | The tracker asks the router for the pod |
| Whether a snapshot erased a volume's history depended on the order in which it removed holders | Erasure waits for the end of the action |
| A pod whose record was only replaced, for its traits or by an adoption, was blamed for another pod's `existing` requests | Such a charge is marked as unchanged |
| `capacity-shrunk` with `existing` requests depended on the order of a transaction's changes | It is not raised then |

One generator for all kinds reached `volume-conflict` and `foreign-claim` in none of 100 histories. Ten narrow ones reach every rule at least 37 times.
The library's shrinking left histories of 200 actions. Deleting actions and nested bodies one at a time got them down to between one and nine.
