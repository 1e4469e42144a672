# Minimizing a recording, and filters that cannot hide what is unchecked

An idle recording of a cluster with old findings failed `plimsoll check`, and the export of one alert took 19 MB. So neither suited a controller's CI.

## Filters

An action has one verdict, and a violation hides that another rule was undecided on it. Dropping the alert of a first snapshot would therefore have turned a failing own rule into a pass.
The first idea was to infer that from the coverage and the activations, but an export has no activations, and several paths mark an action as unchecked. The ledger now reports
such actions through a callback that only `check` sets, so no stored format changes.

`--actor` cannot compare only the alert's actor: after a driver drops a held device, the scheduler's allocation raises the alert. The filter also reads the republishes of the evidence, and keeps what it cannot attribute.

This work also showed that `check` exited with 0 on a recording whose source lost the coverage of a rule, although a cell and an export read those versions as `unchecked`. It exits with 3 now.

## Minimizing

The method is delta debugging, with the state machine of `check` as its test. The units are single bodies, also inside snapshots and transactions. All bodies of one object are removed together first,
since a claim without its release raises alerts of its own.

Times are single runs on a shared machine of 32 cores at a load of about 100. The real trace is `kube-scheduler.actions.jsonl.gz`, with the last alert of each of its six sets of rules.
The large one is `simulate --preset gpu-cloud --seed 1 --clusters 1 --nodes 5000 --duration 100s`: 676,580 actions, 235 MB.

| Attempt | Real trace | Large trace |
|---|---|---|
| Equal evidence, and delta debugging from the whole history | 5 to 58 actions, in 0.4 to 7.9 s | Not finished after 25 s |
| Equal evidence only for counters, and a start from the objects that the evidence names | 3 to 6 actions, in 0.25 to 0.44 s | 11 actions in 7.1 s, 3 in 9.0 s, and 415 in 17 s |

The two changes were measured together, with a third: the first evaluation no longer spills every action unless the input is out of order.
A namespace takeover lists all holders of the namespace, so equal evidence kept them all, although two show the conflict.

## What remains

- The 415 actions are a node that 168 pods over-commit by 950 millicores, with their namespaces, policies and claims. The sum needs nearly all of them. Merging them into one snapshot would lower the count of actions, and leave as much to read.
- The large trace takes 6.5 s at high priority even for a small result. That time was not profiled. Before the search begins, the whole input is parsed, evaluated once and copied.
- An export starts with a binary ledger. Frozen charges and republishes have no snapshot form, so a conversion could change the evidence. It is refused.
