# Kubernetes agent: one chain from any number of agents

## The problem

The agent has no disk, may be killed at any point, and may run twice. Two different actions under one ID are a source fault, and `prev_version` is part of an action.
So a new agent must reproduce exactly what its predecessor sent.

## The mapping has no memory

An action is a function of the event and of the store's state just before it. An agent that lists the store at an exact revision is then equal to one that watched
everything. A property test reloads a mapper from a list before every random event and compares actions and snapshots. On a real control plane, recordings of the two
sources that start at different times are compared line by line.

This ruled out three natural designs:

| Natural design | Why it needs history | What replaced it |
|---|---|---|
| Merge an incomplete pool into its last inventory | The last inventory may no longer be in the store. | Publish only whole pools. |
| Emit a `bind` when it differs from the last one sent | A withheld resize makes the last one sent unknown. | Compare the old and new pod, and restate at the first grant if `generation` > 1. |
| Queue a `put_quota` when a namespace joins a tenant | That revision's one action is the `put_namespace`, and the queue is state. | Restate the quota at the creation of the namespace's first pod, which has no action of its own. |

The recorded scheduler trace (52,034 events) was labelled with the first design. This mapping gives its 43 violations at the same versions, with the same rules.
I expected some versions to move, but none of the violations depends on an incomplete pool. It gives 12,036 actions instead of 11,969. The 67 more are all `put_pool`
(960 against 893): a pool that becomes whole is published even if it equals its last whole inventory.

The cost shows on a live scheduler, which in 1.34 allocates from incomplete pools. During a driver restart with 300 ms between slices, six runs each gave 0 to 2
`unknown-device` warnings, and no critical alert. It could give wrong verdicts too, so [incomplete pools are now published](kubernetes-false-alerts.md#incomplete-pools).

## Snapshots need agreement

A snapshot's content is deterministic too, and its `prev_version` is always 0. Its revision is not. If agent A snapshots at S, its next action links to S, while agent B links
the same action to the one before. Worse, if B's action arrives first, A's snapshot is a skipped version, the status asks for a snapshot, and both agents race again.
Two replicas start together and get a 410 together, so this is the common case. These options were weighed on paper:

| Option | Why not |
|---|---|
| Round the snapshot's revision to a multiple of 2^k | Two agents can straddle a boundary, and the rounded revision may be compacted. |
| Stand by while the status shows heartbeats | Nobody sends heartbeats in exactly the cases that need a snapshot. |
| A Kubernetes Lease | Needs write access. During an outage of the cell, the new holder would not be the agent with the buffer. |
| **A compare-and-set register in the cell** | Chosen. It costs one control entry a second for each cluster. |

The cell has no clock for it. A standby takes over after five successful polls without a renewal. A failed poll restarts the count, so after an outage of the cell the holder
renews first. Before a snapshot the holder stores a cursor that demands a snapshot; otherwise a successor could resume from before it and link differently.

The register also solved three problems that resuming from `checked_version` has:

- In a quiet cluster the last action is older than the last compaction, so every restart would be a lost window. The cursor has the last proven revision instead.
- An agent restarted with another `--tenant-label` would continue a chain that was built with the old one. The cursor has a fingerprint of the mapping.
- A restored store that has already passed its old revision looks normal. The cursor has a digest of all objects at its revision.

## Fencing

At first the lease was no fence, and I claimed that a former holder's request could cause at worst a source fault. That was wrong.

| The stale request | Effect |
|---|---|
| The successor continues the same chain | Identical duplicates: none. |
| Its versions are below the successor's snapshot | Right verdicts, or `unchecked` in the lost window. |
| It has the version of the successor's snapshot, in an idle store | It stands, and the successor's actions are judged against it until the next snapshot. With another `--tenant-label`, a test got a false critical `dedicated-resource`. |
| Its versions are above that snapshot | Its actions can be evaluated after the snapshot, with the old mapping. This needs a request that was built after the takeover, so a clock that stopped during the pause. |

Two changes close the last two rows. A successor reads the store's revision after it has the lease, and its first snapshot is above that. No request that was built before the takeover
can then reach it, however late it commits. And every request names its holder, which the receiving node compares with its own copy of the lease.

That copy can lag. Reading it through the control log, or renewing before each request, would be exact, but would add a round of consensus to every request of the etcd source, whose median is about 20 ms.
What remains needs a lagging node, a stopped clock and another mapping at once. The cost of the first change is a wait for the store's next commit.

## Measured

With the whole cell killed for 20 minutes, an active and a standby agent for each source, and the API server's own compaction running, each active agent buffered about
52,600 actions and peaked at 74 MiB. Both clusters were `current` 1.8 s after the cell was started, with no lost window and with the one injected alert.

## Found along the way

- The first run on a real API server named the wrong actor for a republish. `managedFields` times are whole seconds, so the slice's creator and the driver tied.
  Ties now go to the owner of the more specific field (`devices` before `pool`).
- An agent that could reach the cell but not the cluster kept renewing, and so blocked a healthy standby until the history was gone. Found by reading. It now releases the lease once its buffer is empty.
- A device share of `250m` of a capacity of `1` rounds up to 1 in whole units, and two such shares would be a false over-commit. The unit cannot depend on the value, because the limit and
  the charge come from different commits. So every DRA counter that is not named like a size is in thousandths.

## A changed mapping without a lost window

An agent with another fingerprint sent its snapshot at the store's present revision, because a request of its predecessor could still commit below that. So every upgrade, and
every change of a flag or permission, cost a lost window and a warning incident.

The cell records a lost window unless a snapshot has the version after the chain's end. That version is free if no agent has sent a higher one, which is known in two cases:
the same process continues, or the predecessor stopped on a signal and wrote `used_version` into the released lease. The agent then loads the state at its cursor's revision,
labels it with that version, and follows the commits from there. If the cursor's revision is that of the last action, the snapshot absorbs the next commit.

On a busy cluster the first draft would nearly always have fallen back, since a stopping agent went on reading and had a request in flight. It now stops reading first, and then empties its buffer.
A killed predecessor still costs a lost window if the mapping changes too.
