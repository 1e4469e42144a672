# Pages that repeat or stay open (open)

All were found by reading the manual's caveats. A repeated or stale page is preferred to a missed one, so no fix may end or withhold the only page of a standing breach.
The proofs for [a standing breach after a restore, and a second restore](restores.md) and for [a fleet limit in a partition](fleet.md) are in those files.

## No fix exists

**A lost incident of an unknown cluster.** In one history the lost cell paged for the cluster and the breach has ended. In the other it stands, and the source has yet to reach the restored cell.
The backup and all later input are equal, and a webhook cannot be asked. Ending the page is wrong in the second.

**A restored cell that stops early.** A cell that is killed sends nothing. One that stops in order could send its lists at once, but a lost breach may stand and wait for its rule's delay, or for its source's resend.
Its only page would end, and no cell would be left to open another.

**A lost cell's clock was ahead.** A cell starts empty outside a fleet at time T. In one history a predecessor, whose clock was an hour ahead, paged just before T. In the other a running cell with a cluster of the same name
pages an hour after T. The new cell's input is equal, and so are the two openings. A list that ends the first also ends the second, since each new leader repeats it.
Only the receiver can tell them apart, by the time of arrival. The same holds for a cluster that has left and for the key of an unnamed cell, which a running cell can share.

## Designs that were not built

No code was tried for these, and neither is proved impossible.

**A member of a group pages again after a move.**

| Design | Why not |
|---|---|
| The new cell withholds the page while the group is open in the former | The group resolves when its last member leaves, as in every drain. The page is only delayed. |
| The former cell keeps the group open until the member resolves elsewhere | Each cell must poll the other, through further moves. A drain and a restore of either must still page again. |
| Both cells continue the group, and the last sends its resolution | The `incidents.reconciled` of a restored former cell omits the group, and so ends the only page of a standing member. |

**An unreachable Alertmanager pages once more.**

| Design | Why not |
|---|---|
| Withhold the resolution while a reachable instance lists the other as its peer | If that one has restarted, it lacks the alert, and the page stays open where it now ends. A fault that begins with the resolution still repeats the page. |
| Silence the alert through a reachable instance, whose silences reach its peers | It would also mute the resolution, and the same labels if the incident opens again after a restore. |
