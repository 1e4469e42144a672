# Adapters for GPU schedulers and queues

## Problem

Release 0.1.0 read no scheduler's own records. On HAMi every correct pod raised a critical `node-overcommit`, and an over-committed
card raised nothing, because node totals cannot show one card.

## Decisions

Each was checked against the scheduler's source. All adapters emit named counters, so none added ledger logic of its own.

| Question | Options | Choice |
|---|---|---|
| A share of 100 cores is exclusive, but a share of 0 cores fits beside it by every sum | Charge all of the card's shares, which needs the card's count and would reprice the pod at each republish; a resource of its own | The resource `exclusive-use`. Only shares of 0 and 100 cores charge it, since any other exceeds the cores anyway. |
| An unhealthy card has no capacity | Limit 0, which makes a hardware failure under a pod a violation and a binding that raced the report critical; ignore health | The pod also charges an undefined counter. A binding gets the warning `unknown-device`, and a later failure only a finding. |
| MIG instances | Add their sizes; one holder each | One holder each. Profile sizes are nominal: two `3g.40gb` are 81,920 MiB, and an H100 registers 81,559. |
| KAI's groups | Millionths of a card; MiB | MiB where the node has its label. In millionths a lowered label would reprice every share silently, and evidence would not be in the pod's unit. |
| A pod's queue | A counter for each PodGroup, with the queue as its parent; a lookup in the agent | The lookup. It saves one counter for each job, and KAI's preemptibility needs a lookup anyway. |
| Koordinator's pods that ignore Reservations | Two counters for each card, always; only on nodes with such a pod | Only there. Otherwise every ordinary breach would have two subjects. |
| HAMi's `memoryFactor` | A flag; infer it | Infer it from allocation over request. While no pod requests memory in MiB it is unknown, and the memory quota is a gap that the flag closes. |
| Smaller cards on a replacement machine | Stop charging stale pods, which hides a binding on top of them; exempt any definition that follows a deletion, which also exempts a label that is removed and restored; an identity in `put_counter` | The identity, `uid`, as for a node. It also covers a snapshot that spans the replacement, which was a critical alert. |
| One binding over a card and its node | Drop the node's check, which misses pods without a record; join the incidents | The alert keeps both rules, and the node's breach joins the card's incident. |

## Wrong guesses

- An unknown `memoryFactor` was first taken for 1, its default. With a larger one, a cluster that ran only percentage pods got a false `quota-exceeded`.
- The first notes on Volcano said that a queue is charged until a pod ends. `AllocatedStatus` excludes `Releasing`, as in KAI, so the
  charge ends at `deletionTimestamp`. The other reading gives a false warning whenever a deleted pod is replaced.
- Quantities in Koordinator's annotation are tenant-writable, and `resource.ParseQuantity` takes unbounded time on `1e999999999`.
  They pass a pattern first.
