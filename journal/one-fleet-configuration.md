# One configuration for a fleet

**Problem.** Each cell had its own configuration until an operator ran `config apply --fleet`. Seven known issues came from that: a new cluster was placed where no receiver matched it, or under other
exceptions; a full home kept a cluster because the other cells had narrower receivers; a drain selected a cell that the move then refused; a revision that was read at one cell undid a later change at another;
a lease hid a cluster that only one cell expected; and an added cell without a secret took clusters silently. Assignment compared receivers, a plan nothing, and a move settings and memory.

| Option | Result |
|---|---|
| Compare more settings in each of the three places | That was the approach so far: 226 lines, and each new setting needed a case. |
| Refuse `config apply` without `--fleet` in a fleet | Not built. The flag would have no alternative, and only break scripts. |
| Let the directory's configuration win at the upgrade | Not built. It would silently change verdicts and remove receivers. |
| Share equal configurations by themselves, and freeze differing ones until they are merged | Chosen. |

A cell's own configuration cannot change once it has joined and feature version 3 is active. So a comparison of digests stays true, and needs no lock. The shared document takes revision 1, which is also the
revision that a client sees before it, and a change takes 2. The change therefore wins a race with the automatic sharing, and two changes conflict. Continuing each cell's own number was rejected, because
two first changes with different numbers would both have applied.

`placement.CheckEligibility` is the only test of a target. In a fleet that is not merged it compares whole digests. That is stricter than before, and a move to or from a cell of release 0.2.0 waits for its upgrade or for the merge.

**Two wrong guesses.** The feature version in a node's health trails a confirmed read by a tick, so a new cell reported itself as one of release 0.2.0; the node now records it with each publication.
And the second check of a move, after the fence, cancelled it when the target had learned of a newly shared configuration before the source; the source now synchronizes before it refuses.

**Cost.** Retention is equal in all cells, and no exception can be added while the directory is down. Silences still can.
