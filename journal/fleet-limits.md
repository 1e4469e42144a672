# Limits across clusters

Clusters share no commit order, so a sum over several has no action to blame and cannot be a verdict. It is an incident only.

| Option | Outcome |
|---|---|
| Each cut reports changed totals to a state machine | Not built. It writes to the log at the rate of binds, and covers only one cell. |
| Scan the ledgers for each sample | Not built. It delays evaluation in proportion to the live objects. |
| Each ledger keeps a total for each tenant, and one leader polls them | Chosen. Only the beginning and the end of a breach are committed. |

The totals are a special case of [own rules](own-rules.md): they use the same exemptions, and the same tracking of a node's labels. A pod or claim that counts keeps its amounts, since
an unbind does not state them.

## Work that moves

If a job leaves cluster A for B while A's agent lags, the newest known shares add up to twice the job. Comparing the clusters' times was rejected, because it needs their clocks to agree.
The sum counts only current clusters. A cluster can read current for 9 s after its agent has stopped, so the hold time is at least 15 s.
A sum without some clusters is a lower bound: it can open an incident, and cannot end one.

## One page

The leader of the directory's cell decides. Its timers are local, and its update names the number of the last one, so a former leader's update is refused.
At first nothing paged while that cell was down, since letting another cell decide pages twice in a partition. A [standby now takes over](bugs/fleet.md#fleet-limits-did-not-page-while-the-directorys-cell-was-down).

The first incident IDs had the index within an update and the time in seconds. Two updates in one second then put two tenants into one incident. The ID now has a count of all breaches.

`TestLimitAcrossTwoCellsWorksFromTheManual` has two control planes and two cells. It moves the work while one agent is down, and kills a leader during the hold time and another after the page.
