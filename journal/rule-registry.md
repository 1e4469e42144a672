# One value for each rule, and conditions that are kept incrementally

## Problem

In release 0.1.0 the simplest rule was spread over six files, with its predicate written three times: where the state changed, in `IsStanding`, and in the scan for findings.
An omission in either of the last two read as all-clear. Nothing knew which conditions were active, so incidents polled the ledger, and one request for findings
with a million standing conditions took 9 s and 3 GiB. The three stages ran concurrently over one embedded, mutable struct, and only comments said who could read what.

## Rules read views

A rule is a value with `Holds` and a few optional predicates over an interface, the view. A stage evaluates every rule of a view on the subjects that an action touched.

| Option | Result |
|---|---|
| Views as structs of facts | Not built. Every fact would be computed for every subject, and evidence needs lazy ones such as the largest holders. |
| Each stage calls `SetCondition` and `Report` itself | The named counters were first written so. It leaves the predicate in the stage, so they were converted. |
| **Interfaces, implemented by one reused value in each worker** | Chosen. A steady state still allocates nothing. |

`Holds` alone was not enough to keep the verdicts. Most rules blame every action that adds to a condition (`IsCaused`), some blame a change whatever the state after it (`Occurs`),
and snapshots compare three rules by a coarser subject than alerts name (`SnapshotFields`).

The same end-of-action evaluation made transactions nearly free. What had to change was state that assumed one change for each action: "the newest entry" of a device became
"an entry whose stamp is this action", and the exposure index now learns of namespaces and policies only at the end, so it compares before with after.

## Where the active set lives

A stage must know whether a condition is new while it still has the state to describe it, but the shards run ahead of any central set.

| Option, all weighed on paper but the last | Why not |
|---|---|
| Collect dirty subjects and evaluate them after the batch | The version at which a condition clears would depend on batch boundaries, and so differ between nodes. |
| One set for each shard | Loading at another shard count has to route each condition, pages need a merge of up to 513 trees, and an adoption moves conditions between sets. |
| A central set with an overlay for each worker | A claim that is released and allocated again under another tenant is in two workers at once, and one of them reads a stale entry. |
| **A bit mask beside each subject, and one central set that receives the changes** | Chosen |

The central set counts the records that are in each condition. Onsets are applied before ends, so a condition that passes from one record to another within an action never clears.
Masks are not stored: the first configuration after loading evaluates every subject, and the stored conditions only say what has been reported. That one path also serves a new rule,
and the conversion from release 0.1.0.

## Bounded output

One snapshot can clear a million conditions, and a result has to fit in a log entry. The first design gave each omitted subject a membership in a group, but a shard cannot know whether its
first four subjects are the first four of all shards. So a group has no members: it clears when its rule has no reported condition left. That can keep an incident open longer than needed, never shorter.
At most 1,024 conditions of a rule have a key of their own.

Keys are the first 16 bytes of SHA-256, because tenants choose the names. With a million conditions, counting findings takes 0.8 µs, a page of 1,000 takes 3.8 ms, and a new configuration 25 ms
(`BenchmarkMillionConditions`, one run on a shared machine).

## Boundaries

Each stage is a package. Later stages get `router.Directory` and `tenant.Records`, which return values, and one pointer to the one field in each record that the later stage owns.
The router now holds only the names of nodes, pools and tenants, and the later stages have their rows in slices at the same indexes.

An adoption changes the tenant, and so the shard, of live objects. Changing the field in place would race with a checkpoint that is being written, so the object gets a new record,
and its messages are a segment by themselves. Finding a namespace's objects by a linked list would cost 8 bytes for every pod of every cluster, so an index is built at the first adoption and dropped when it goes unused.

## What was checked

The model test passed unchanged on the first run, and the evidence in the scenario files was byte-identical. On three simulated traces of 300,000 actions with every bug and with snapshots,
`check` agrees with the 0.1.0 binary: on the verdicts of two, and on the full text of the alerts of the third.

A scenario for the new rules found one wrong guess. Converting frozen charges from bytes to millibytes was not enough: a shared device's limit then looked raised a thousandfold under live charges, which is a lasting `capacity-inflated`.
