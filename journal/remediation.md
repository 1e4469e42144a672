# Plans and reports from a copy of the ledger

## Problem

In a trial, a GPU went on from 120Gi to 160Gi after its page. A node at 14 of 8 GPUs needed three evictions, and the advice was "evict the newest pod".
Evidence lists 5 holders, and names claims rather than pods. A breach of one second was recorded as resolved after five minutes, without the action that ended it.

## Options

Only the chosen designs were built. The others were rejected for the reasons given, and have no figures.

| Question | Rejected | Chosen |
|---|---|---|
| Where a plan is evaluated | On the live ledger, with an undo. Allocating a claim again does not restore its frozen charge once a republish has dropped its device, which is the case that matters. | In the command, on the export that `config test` already uses. Each trial loads a new copy. It needs no endpoint, but it does need the admin role. |
| Which holders it considers | The 5 in the evidence. They are the largest, so a small offender beside 6 large victims is never among them. | All holders of a counter, which only a private copy is asked for. |
| What is smallest | The fewest pods. That evicts one victim with 8 GPUs instead of three offenders with 2. | The fewest victims, and then the fewest pods. |
| How it searches | Loading the ledger for every subset | Branch and bound on the frozen charges. The ledger judges the result, and further rounds cover a charge that outlasts its listed claim, as a shared device's does. |
| Where the end of a breach comes from | A new field in stored incidents. It would need a feature gate, and would lack each holder's interval. | A replay of the export, one action at a time. |

Reading the first draft found three mistakes, and each now has a test:

- Without a lower bound, the search visits every subset of equal offenders. With one, 100 evictions among 2,000 equal holders are proven smallest within the budget.
- An offending claim without a pod, as between its allocation and its bind, made the plan evict the victim.
- A condition that a change of the configuration ended was attributed to the next, unrelated action.

A tenant's report copies a short list of fields instead of removing names from text, because a node, an actor or a comment can contain a tenant's name in any form.

## Figures

One node had a cluster of 5,000 nodes and 150,006 pods, with one node at 36 of 30 GPUs. The commands ran three times each, on 4 cores of a busy machine.

| Command | Wall time |
|---|---|
| `remediate` | 0.60, 0.46 and 0.56 s |
| `incidents report` | 0.53, 0.52 and 0.50 s |

## What remains

- Both need the whole ledger, and so the admin role. An endpoint that plans on a node's private copy would let an operator's token plan.
- A conflict costs one more load of the ledger for each pod that may be needless, up to 32.
- The time of a report grows with the actions since the node's checkpoint and during the breach. A long breach was not measured.
- Once the node's history has expired, a report has no end of the breach. It does not read the archive yet.
