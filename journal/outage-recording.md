# Recording commits during an outage of the cell

## The problem

"No commit is lost while one agent survives" had four exceptions, each an expected failure. In all of them the cell's outage outlasted etcd's history, and the survivor had read every commit.

| Case | Why its buffer was of no use |
|---|---|
| The standby has fewer permissions | It had started the next epoch at a cursor that the holder then passed. |
| The standby missed a snapshot | Its chain had another origin than the stored cursor. |
| Both agents missed early commits, and the standby reconnects first | A standby may not send a snapshot, so it had stopped reading. |
| The survivor reconnects over 30 s after a new agent | The new agent has already recorded the lost window. |

The cause of the first three is one: actions depend on the cursor and the mapping, and an agent that is cut off knows neither. [Earlier fixes](hot-standby.md) had added a special case for each guess.

## Options

| Option | Outcome |
|---|---|
| Rewrite the buffered actions for the new cursor | Not built. The next epoch needs a snapshot at that cursor, and actions do not give the state of another mapping. |
| Copy the events from the follower's own watches | Not built. The follower stops when its buffer is full or it cannot reproduce the mapping, and the mapper does not keep every object. |
| **A second reader that stores objects and events, and serves them as a `commit.Source`** | Chosen. The follower's logic is unchanged: a load that finds the history compacted is repeated on the recording. |

The recorder is the follower's `state` with another sink, so definitions that change during the outage need no second implementation.
It verifies nothing. After any failure it starts a new segment with a new list. A follower that reaches the end of a segment loads its cursor again, and its usual comparison of the digest and the witness then finds a restore of etcd between two segments.
That costs one more load, which I preferred to a second check of the history.

For the third case, the snapshot must have a version before the takeover. The former rule, above the store's revision at the takeover, excludes a conflict with a late request of the former holder.
Here the bound is what the cell had received. A former holder stores its cursor before any snapshot, so a late request can only continue its chain, and a contradiction is a source fault and no wrong verdict.

## What remains

The fourth case. The survivor still has the recording when it reconnects, but the cell has one ledger for each cluster. To evaluate the window, a new epoch would set that ledger back:

| Replay | Harm |
|---|---|
| From the window's start to the present | Every violation after the window alerts a second time. |
| Only the window, and then a snapshot of the present | Each condition that has begun since the window's start and still stands is cleared and raised again, and claims that were allocated after the window lose their frozen charges. |

Neither was built. A fix needs the cell to evaluate a window in a second ledger, and to drop the alerts of conditions that it has already reported.

## Mistake

The first loop started a new recording whenever the cell was silent, also after its context had ended. A stopping agent then never returned.
