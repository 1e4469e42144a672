# Kubernetes agent: adapters that read other objects

## The problem

The first mapper had one hand-written case for each kind, and one action for each commit. Whatever changed two things at once was a snapshot and a lost window:
labelling 3,500 running namespaces gave 3,500 snapshots and 9 unchecked minutes. Each join between objects (a pod's claim, a policy's address ranges, a tenant's quota sum) had its own
restatement trick, and about twenty more joins were needed for quotas, roles, policies and the GPU schedulers.

## Options

| Option | Result |
|---|---|
| An adapter sees one object, and the ledger does every join | The first plan. I wrote the quota, address and foreign-policy adapters against it. It needs selectors, expiry times, node lifetimes and namespaced coverage gaps in the action format, in the ledger and in the independent model, and still cannot resolve a role's rules or a PodGroup's priority. |
| Each adapter keeps its own indexes and restates by hand | What the first mapper did. Every adapter would have to be proven deterministic by itself. |
| **Adapters read other objects through tracked indexes** | Chosen. The mapper records what each call read and repeats the call when that changes, as a build system does. The state is a function of the store, so one property test covers every adapter. |

The line between agent and ledger is now history: whatever the store's current objects determine is the agent's, and the rest (frozen charges, a retained limit, a volume's former tenant) is the ledger's.

The price is memory. A pod can be evaluated again, so the agent keeps it, trimmed and in its protobuf encoding.
`BenchmarkLoad` holds 150,000 pods, each with an address, a policy and a quota, in 2.5 kB of heap a pod. On a real API server the agent's peak for 150,000 pods rose from 250 MiB to 500 to 540 MiB, and twice the kinds doubled its idle requests to 49 a second.
Labelling 3,500 running namespaces on a real API server now causes no snapshot and one page. In one run on a busy machine, a breach in the middle of it alerted after 1.4 s through the API server and 20 ms through etcd.

A pool over 4 MiB used to be reduced to its allocated devices, and is now sent whole in several parts. Each slice of a republish still sends the whole pool, so that cost is quadratic:
about 50 s for 76,800 devices on an overloaded machine, against 1 s when such a pool was not checked.
For 16,384 devices the mapper took 0.15 s before and 1.5 s at first, because it now measures each body and compares it with the last. Comparing devices without reflection and reusing the buffer, measured together, gave 0.73 s.
Sending a partial pool only when something is allocated from it would be linear, but would drop the devices of a slice that is merely missing at that moment.

## What is not a function of the store

| Need | Solution | Rejected |
|---|---|---|
| A deleted pod leaves its quota after the grace period | A clock, the highest `creationTimestamp` seen, in the lease's cursor | The highest among the stored pods falls when the newest pod is deleted, and the stuck pod would be charged again. The agent's clock differs between agents. |
| A new quota must not blame running pods | A charge that changes at another object's commit is sent as `existing` | Charging every pod before any quota exists doubles the actions of a cluster without quotas. |
| An address is free once its Node is deleted, also if the name returns | The difference may be filtered: the hold is stored but not sent. The filter sees only the state before and after, so it is deterministic. | Comparing the Node's and the pod's timestamps: they are whole seconds, and a pod can be older than its node. |
| An ungranted increase of a container without a status | `ungranted`: the ledger takes the minimum of the old and new amounts | Not sending it. The next unrelated restatement of the pod would carry the increase. |

## Definitions that come and go

Discovery says what is served now, not at a revision. So the definitions are a followed kind, and a custom kind is followed exactly while its definition is established.
I expected a watch from that revision to work. It cannot: the API server starts a custom kind's watch cache at the first request, and again at each change of the definition, and refuses older revisions.
A snapshot would make every `helm upgrade` of Kueue a lost window. Taking each listed object as an event at its own resourceVersion loses deletions and intermediate states.
The source instead makes lists at exact revisions, which etcd still serves. At first it bisected, which silently lost an object that was created and deleted between two lists.
It now lists at every revision that is not another followed kind's event, tries a watch again after each 16 lists, and records a lost window at a cost limit. That is too costly for pods after a restart of the API server.
Two faults were found by reading. A revision shared by two objects of a custom kind started a reconstruction after that revision, which hid the second. And once a concurrent watch could start, a skipped revision could be the kind's own.

## Units

A DRA amount's unit used to be guessed from its name, so shares of a `memoryFraction` of 1 rounded down to nothing. Taking the unit from the limit's magnitude would need the slice for each claim, and the slice is
missing during every kubelet restart. All amounts are now thousandths, which holds 8 PiB. The limit's format selects only how they are shown.

## Found by the comparison with Kubernetes' evaluators

`resourcehelper.PodRequests` and `PodLimits` add the overhead to a pod-level quantity in place if it is held as a decimal, such as `1.2Gi`. Each adapter that summed the pod raised its charge again.
The 237th random case found it. With a copy for each call, 20,000 cases with 23,243 sums agree.

## Updating the cell's StatefulSet

With `podManagementPolicy: Parallel` the controller replaces the highest outdated pod whether or not a lower one is ready. `OrderedReady` waits, but a new cell is ready only once all its pods run, and the field is immutable.
`maxUnavailable` is behind a feature gate in 1.34. So the strategy is `OnDelete`, and pods are replaced by eviction, which obeys the disruption budget.

That left a GitOps sync without effect on the pods. Readiness cannot make `RollingUpdate` safe, since the controller does not look at the lower pods, and `minReadySeconds` only delays its next step.
So `OnDelete` stays, and a hook runs `plimsoll rollout`. It is a command because the image has no shell or `kubectl`. It compares each pod's revision label with the StatefulSet's, so it stores nothing, and a sync that
changes no pod restarts none. The loop that the chart used to print evicted all pods in index order. After a revision that did not start it would wait for ever at the first healthy pod, so unready pods go first.
For Argo CD the hook is `Sync`, because `PostSync` waits for a healthy StatefulSet.

The configuration is a second hook, and not a flag of `serve`: nodes with different files would overwrite each other during a rollout, and a restart would undo an operator's change.
Its value is a string, because Helm's YAML parser reads `mode: off` as `false`.
