# Rules and counters in the configuration

The goal was that 20 typical rules keep the p99 and 80% of the throughput, and that a cell without them pays nothing.
[The record of earlier builds](studies/earlier-figures.md#own-rules) has the result.

## Where a rule runs

A rule on a pod reads the pod, its node, its namespace and its claims. The ledger keeps those in three stages.

| Option | Outcome |
|---|---|
| A copy of the objects beside the ledger | Not built. It needs the ledger's rules for deletion, retention and adoption a second time, and memory for each pod. |
| In each stage, as the built-in rules run | Not built. No stage has all that one expression can read. |
| In the router, at the end of each action | Chosen. A plain bind, allocate or put is evaluated from its body. Anything else has the shards apply their queues, and reads the ledger. |

So nothing is stored: a restore, a move and an export rebuild the results, and the checkpoint's `condition` records say which were reported.
Without own rules the router has no observer. In three alternating runs of `BenchmarkReferenceFleet/cut=10000` on an idle machine, an action took 1.33 to 1.34 µs before the commit that added it
and 1.31 to 1.37 µs after, with 293 bytes an object in both.

A name starts with `own-`, so that a later release can add a built-in rule without invalidating a configuration.
Pods have no labels in a rule, because the ledger does not keep them.

## Speed

`go test ./internal/engine/ledger -run '^$' -bench OwnRules -benchtime 1x`, with the rules of `bench/own-rules.yaml` and 10,000 actions at a time. One run each, on a loaded machine:

| Version | CPU an action | Bytes an object | Applying the rules to 1.5M objects |
|---|---|---|---|
| No rules | 1.4 µs | 293 | |
| Results memoized by a fingerprint of the values that a group of rules reads | 6.5 µs | 370 | 8.6 s |
| With exemptions | 2.8 µs | 304 | 4.1 s |

Memoizing was not enough. Visiting the pods of relabelled namespaces took about 2 µs an action, misses of a direct-mapped memo 1.0 µs, and the index of each namespace's pods 0.4 µs.
The memo now probes linearly, and the index exists only while it is used.

An exemption is a partial evaluation: a rule that holds for a namespace, a node or a set of requests, whatever the other inputs are, is one bit there. Most binds then cost
three masks, and a change of a namespace that stays exempt visits no pod.

That version still had only 60% of a cell's throughput (1.02 to 1.09M against 1.43 to 1.95M actions/s), for about a fifth more CPU. The largest cluster ends a backlog alone, and its router waited
for the shards at every bind with a claim and at every put of a node or pool. Now an allocate leaves the claim's fingerprints for the bind, and a put that changes nothing
that another subject reads is evaluated from its body.

That gave 72% on one machine. A second one, after a further small change and a merge, gave 60%. The two builds were not compared on one machine. **The target of 80% is missed.**

The rules are about 37% of the ledger's CPU, all of it in the router, and the profile is flat: a third is the fingerprint of the requests and its lookup, and about as much serves the one rule that reads
`pod.claims`. In `hot-cluster`, one action in 1,600 still had the shards apply their queues, mostly a put or deletion of a pool. Keeping only the fingerprints of the last 512 claims gained nothing,
because more binds then needed the shards. The next step would be to compute the fingerprint of the requests outside the router.

## What the property test found

`test/model` evaluates every rule on every object after every action, and compares two ledgers with it. Its last finding was a claim in a pool that had been deleted while nobody held it:
the pool had left the index of its node, so a new label of the node did not reach the claim. A deleted pool now enters that index when a claim resolves it.

## Own counters

The expressions run in the agent, because the cell never sees a custom resource. The agent polls the cell for them and states a change with a snapshot, since the kinds that it watches change too.
A charge reads only its own object. A join would need an index of dependents in the agent, and an adapter in Go can do that.
