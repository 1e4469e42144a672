# A storm on a counter with 3,500 tenants delayed its alerts

**Found by** a tester (a model), as a regression of the [complete lists](lists-of-tenants-and-nodes-were-truncated.md), before any release had them. It is reduced, and stays open.

**How it showed.** 3,500 tenants named by UUIDs shared a full device, and 24,000 allocations exceeded it in 4 s. On one node with `GOMAXPROCS=2` the last alert was 11 s late, against 0.1 s with lists of 1,000 names.

**Causes.**

- A step weighed each alert with its whole list of 130 KB. So it held 4 alerts, and each result stored the list in full once.
- The [bound of 1 MiB](large-alert-blocked-a-move.md) searched every character of every name for JSON's escapes. A profile gave that 48% of the CPU time.
- Each alert still handles its whole list: in the ledger, the result's decoder, the feed's line and terms, the index and the garbage collector. None of these has over a quarter of the time.

**Fix.** A name that the step's previous list has weighs about 1/32, which also bounds a step's expanded lists at about 16 MiB. The escapes are counted only if the lists could exceed the bound with every byte escaped. No alert changes.

All runs shared a machine of 32 cores whose load was 40 to 90, so they are slower than the tester's.

| Build | Last alert late by | CPU time | Log |
|---|---|---|---|
| Before | 26 and 37 s | 40 and 56 s | 724 and 729 MiB |
| The weight alone, which was the first guess | 23 and 32 s | 35 and 48 s | 118 MiB |
| Both changes | 5.7, 5.9 and 6.7 s | 16 to 20 s | 116 to 118 MiB |
| Both, with `GOMAXPROCS=8` | 0.8 and 1.2 s | 16 and 20 s | 118 MiB |
| Both, at half the rate | 0.7 s | 8 s | 60 MiB |
| Both, with 900 tenants | 0.1 s | 4 s | 31 MiB |

| Further option | Why it was not built |
|---|---|
| Truncate lists beyond a budget for each step | Alerts would depend on how actions are batched, and tenants would see alerts that do not affect them. |
| Such a budget in the ledger's state | It needs a new record in checkpoints, and has the same effect on tenants. |
| Copy the JSON of unchanged names from the previous line | The profile limits its gain to 11%, and 2 cores need about half the time. |
| Feed entries that refer to a shared list | It should remove most of the rest, and changes the feed's entries, blocks and index. |

**Tests.** `TestStormOnASharedCounterRarelyRepeatsItsTenants` in `internal/engine/cluster` gave 24 results for 96 alerts before, and allows 6. No test times the count of escapes. `TestOpenBugEachAlertOfAStormEncodesAllItsTenants` in `internal/alerting/verdict` shows what remains.

**Cost.** A step of such a storm has about 25 alerts instead of 4, so other clusters wait longer for each one. Where steps end changes within the unreleased feature version 4.
