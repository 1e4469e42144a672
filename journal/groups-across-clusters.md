# One page for a release in many clusters

**Problem.** Each cluster pages for ten incidents and a storm, so one faulty release in 60 clusters gave 660 pages. It now gives 11 or 12 for each rule (`TestReleaseInSixtyClustersPagesAtMostTwelveTimes`,
and with a real Alertmanager in `test/delivery`). The other options were judged, not built.

| Option | Judgement |
|---|---|
| Wait, and then send one page | It delays the first page. |
| Let Alertmanager group by rule and actor | If the first member is silenced there, the next waits for `group_interval`. It does nothing for webhooks. |
| Let the first incident page for the others | A silence of its cluster hides them all, and it moves and resolves with that cluster. |
| Merge the breaches into one record | A cluster could no longer move, be silenced or resolve by itself. |
| A record of the cell that pages for incidents which stay in their clusters | Chosen. |

**Tenants.** Alertmanager gets every member with one more label, which the shipped routes keep from the on-call receiver. So older routes lose no page, and routes of tenants and clusters need no change.
A webhook routes by `tenants`, and would ignore a new type of message. So it gets the group's opening again, with the same ID, when a member adds a tenant. Replacing the pending opening at every member could have
withdrawn it again and again before its claim committed, so updates are 250 ms apart.

**Moves.** A member is not handed over. Its old cell resolves it, and its new cell announces it, so no cell depends on another's group. Draining a cell during a release therefore pages up to 12 times more in each target.
A member that returns must not rejoin its group: Alertmanager gets its earlier resolution again for 15 minutes, under the same labels.

**Bounds.** Without them, a slow trickle of unrelated breaches would keep a group open and absorb every later one. A group takes members for an hour, and only while they are under ten minutes apart.

**A lost group** ends in Alertmanager after its last member. A cell outside a fleet that starts empty cannot send the key `cell:`, which would end the pages of other unnamed cells, so its lists name groups under their clusters.

**What remains.** Each cell and each rule groups by itself. `cluster-unchecked` and `existing-conditions` are not grouped.
