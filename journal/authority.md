# Authority as a grant with a term

## Problem

An empty or restored cell decided whether it was new, real or a trial from its cell map file and from who answered at an address. Three known losses and
about ten wrong answers had that cause, and each earlier fix moved the failure: probing for the original made a real restore with refused credentials silent,
and checking every node's file in `cells add` still lost to a stale file. Two histories gave the same input, so no further heuristic could converge.

## Decision

The operator supplies the two facts that no cell can observe: `restore --trial` or `--replace CELL`, and `cells init`. Terms order everything else.

| Choice | Alternative | Why |
|---|---|---|
| A trial is part of the cell's identity in the log | A marker file, or a control entry | A node with an empty disk loses a file, and a control entry is unknown without quorum, when a node reports the lost quorum. |
| The name is compared by `restore` and at the first start | Refusing to serve under another name | That was tried and undone (bug-backup-of-another-cell.md): the cell then paged nobody. An exit before the cell exists has no such state. |
| Tokens are signed | A plain number in a header | Any holder of a write token for one cluster could have stopped the whole cell for good. The cell ID cannot be the key, because feeds publish it. |
| Terms are comparable only under one key | One global order by time | An empty single cell at the old address would be refused by its agents if the old cell's clock had been ahead. |
| The term is the time, or the highest known plus one | A counter | The model finds a violation in five steps with a frozen clock: two instances that know the same terms take the same one. |
| An empty cell replaces another only after `cells add` | Registering at the listed servers, as before | Once superseded was final, a start with unmounted disks would have stopped the cell that has the ledgers for good. |
| Superseded is final | Registering again at the listed servers | That was the old behavior, and it is an address granting authority. A backup and a restore revive an instance, so no `cells activate` is needed. |
| The grant is in the entry of the confirmation | A separate entry | An instance that crashed between the two, and was replaced, would take a higher term at its return. |
| The replacement pushes its token to the former servers | The old instance asks | A fleet of one cell has nobody to ask, and a secured fleet refuses the old certificate. A signed token needs no authorization. |
| Only the announcement of servers is authorized by the key | All calls between cells | A removed node keeps the key, and unlisting its host would no longer revoke it. |
| The directory creates an assignment | The home, as before | A home that had missed `cells add` took the added cell's cluster for new. The cost is 503 for a new cluster while the directory is down. |
| A recreation is committed by the owner, then published, then opened | The directory first | It could then take the generation of a concurrent move. |
| A node asks once, for up to 1 s, before its first acknowledgement | Waiting for the directory | A cell must check its clusters after a restart without the directory. If nobody answers, the node refuses actions for that second, because the token of a replacement comes only twice a second. |

A directory's cell that has clusters and has never lost data still forms a fleet without `cells init`. Its own control log proves that it has kept no directory,
and the upgrade from release 0.1.0 needs no further command that way.

## What went wrong on the way

- Two tests took a backup within 300 ms of the first start. It had no key, the replacement drew another, and the original never stopped. A backup now commits the grant
  first. A backup of release 0.2.0 has the same gap for good, unless another cell has the key.
- `cells list` now reads the directory. One test had used it to wait for a cell's own copy, and then saw that cell acknowledge a cluster which it no longer owned.
  That was the window after a restart, which the first synchronization closes.
- A stream that opens before the grant never carries a token, so the server closes a stream when the term rises. The first term of a single cell is 1, which nothing
  precedes, so that the usual start closes none.

## Model

`test/authoritymodel` has three instances, five grants, the directory's record and one source, and calls package `membership` for each decision.

| Experiment | States | Result |
|---|---|---|
| The protocol, to depth 9, the default | 22,182 | Holds |
| The protocol with `-depth 30`, beyond which no state is new | 203,212 | Holds |
| Without the instance's check | 450 | Fails in 5 steps |
| Without the source's check | 456 | Fails in 5 steps |
| Without a new term after growth | 1,391 | Fails in 6 steps |
| With a frozen clock | 508 | Fails in 5 steps |
| The stated exception as a failure | 151 | Reached in 4 steps |
