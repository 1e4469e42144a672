# Uncertain verdicts

## Problem

Seventeen known issues had one cause: two histories give the same input, and the ledger selected one. Each repair exchanged a missed alert for a false one.
The worst was a node with a new `uid`. Its pods were assumed to be stale, so its over-commit was a silent condition that never paged, however long it lasted.

## Decision

A check can return a reason for which its result is uncertain. The reason has one of three handlings.

| Handling | Verdict | Used where |
|---|---|---|
| `MarkOnly` | Unchanged | The input alerted before. It keeps its alert and its page, and gains both explanations. |
| `LeaveUnchecked` | `unchecked`, with a page after 60 s if it is critical | The input read `safe` before |
| `ActivateOnly` | `safe`, with that page | No history makes the action a violation, but one leaves a critical condition |

The reason is stored with the condition, in the tracker, so a new reason needs no stored state in a stage. A stage cannot read the tracker during a batch,
because the result would depend on the batch boundaries. So whatever a later verdict depends on is stored in the stage: the stamp of a replacement, an unconfirmed raise, an inherited charge, an erasure.

## Options and wrong guesses

| Attempt | Result |
|---|---|
| Make every ambiguous input `unchecked`, and delete the heuristics | Rejected before it was built. It delays pages that are immediate today, and the replay of a log of 0.2.0 needs the heuristics anyway. Almost no line could be deleted. |
| Make every replacement under an excess `unchecked` | The trace of real kubelets has one, at revision 32114: a node registers again before its device plug-in, with 4 GPUs in use of 0. A limit of 0 states nothing, so that became `awaited-limit`. The trace has no `unchecked` verdict, and the condition ends within 60 s. |
| Count what a replacing transaction states as new, and only a snapshot's holders as stale | An adapter restates stale holders in that transaction when it reprices them. Every holder at the end of the action is now stale. |
| Alert when a snapshot exchanges stale holders for new ones over the limit | Two existing tests show that the limit may have been higher in the lost window. It is `unchecked`. Outside a snapshot it is a violation. |
| Keep the old baseline under a raise with repriced charges | The repriced holder alone then exceeds it, in both histories. The ledger keeps a second baseline, to which it adds what the charges rose by. It must be a separate record, or a later ordinary raise would lose its alert. |
| Mark every conflict of successive tenants of a volume as uncertain | True, since anybody may wipe a disk, but useless. The source now says which erasures it infers. |
| Make the clearing of a `claimRef` without a UID a probable erasure | The cancelled reservation of an unused volume would be `unchecked`, which no history justifies. A tenant that only reserved the volume is forgotten. |
| Mark the holders of every terminating `Recycle` volume | An observed recycling during the deletion became `unchecked`. The adapter restates the holders as certain first. |

## Not solved

- **A `bind` on an unknown node** stays `safe`, and its over-commit alerts at the node's first `put_node`. The conformance cases require `safe` for such binds.
  A pinned limit cannot be applied before that, because the unit of the requests is unknown.
- **A pod that release 0.1.0 bound to an unknown node** cannot be told from one of a snapshot. The first limit stays the warning `capacity-shrunk`, now with both explanations.
- **A counter set whose slice is replaced and whose devices all get new names** shows no rename. Pairing counters by their names alone would page for each replaced card.

## Costs

- A volume that is recycled in a lost window pages for its next tenant, and so does one whose reservation is cleared after the recycler has cleared only the UID.
- The former tenants of a volume with an uncertain erasure stay in memory until a certain one.
- Stale pods that outlast 60 s page. An upgrade pages once for those that it finds.

## Checks

At feature version 2, the output, size and findings after each of 120,000 generated actions equalled those of release 0.2.0, byte for byte.
The model keeps the history without uncertain erasures as a second map, and its property tests also compare the verdict `unchecked`.
