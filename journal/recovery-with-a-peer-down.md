# Rebooting a node while a peer is down

In release 0.1.0 a rebooted node of three needed both peers, so one failure and one reboot, or one replaced pod, stopped the cell until an operator
accepted data loss. The opposite fault existed too: after two of three disks returned empty, the cell served on without acknowledged actions.
[docs/internals/replication.md](../docs/internals/replication.md#when-the-cell-waits) has the protocol, and the argument that no protocol can continue after a crash and a reboot.

## Options

A first model checker, without membership changes, decided between these.

| Option | Outcome |
|---|---|
| The survivors agree that C is out, and a majority readmits it | Loses data. B is rolled back to before the agreement, and A, which still records C as out, confirms B. |
| The same, but readmission needs every survivor | Safe, but it stalls when A fails and C returns, without any reboot |
| Of five, four matching disks suffice | Loses data under two rollbacks |
| **A record at SIGTERM, which a witness quorum confirms in two rounds** | Chosen. It covers one reboot of three, and two of five. |

A prototype had no round before it wrote the record. With that, two nodes that shut down together each count on the other, and lose their restart proofs for nothing.

## What building it changed

| Found by | Problem | Change |
|---|---|---|
| Reasoning | A peer that fails just before the SIGTERM has not been silent for a second, so no record was written | The shutdown waits until each voter is either heard or silent for that long. A healthy cell pays one heartbeat interval. |
| 3 of 300 random seeds | A node that was stopped again right after its start had no connected quorum yet, and wrote no record | It waits an election timeout for one |
| Reasoning | Founders started with `lost_writes`, so the new rule would stop every formation | A node has lost writes only if the cell knows an earlier incarnation of it |
| Reasoning | Then a power cut during formation could make two founders look damaged: peers had heard of an incarnation that the disk had not stored | A node sends nothing until its incarnation is synced |
| Reasoning | The first node of a cell that had grown from one, after losing its disk, took the first membership for a quorum and led alone | It counts as a majority's loss, and with fewer than three voters the learners must report too |
| A surviving mutant | Complete rounds now ignore inherited floors, so no test needed the lowering of a floor any more | `TestFloorsOfAMajorityAreLowered` |
| Seed 3652 of 10,000 | A node reported its floor as reached while its disk hung. The next disk was then replaced, and a power cut brought the first node's damage back, so the cell waited. | The floor is reported, and the node is not `serving`, until that write is synced |
| Seed 7578 of 10,000 | The test's own node replaced its checkpoint with a peer's that was older in one group, and so lost the only copy of a truncated part. Real nodes refuse such a checkpoint. | The test's node refuses it too, and the package's contract says so |

Two of three empty disks now wait even if the third has every entry, because nothing shows that it has. `TestWipedMajorityStartsNoSecondHistory` expected progress before.

## Membership changes

`test/recoverymodel` adds them to the model: a leader may follow its first entry with one change, and a node applies that once it knows of the commit.
Its quick random searches also compare every decision with that of package `recovery`.

- **A former member can confirm an outdated record.** The witness is replaced while the node is down, the node recovers under the new membership, and is then rolled back
  to its record. The change was committed without the node, so it is in the log of one node of every witness quorum. Such a witness is refused, also if the entry may be below its floor. Without the rule the model loses data.
- **A reachable majority could elect nobody,** also in 0.1.0. Three of the five random searches stalled, after 55,598 to 142,474 runs. Only the old leader knows that a learner's promotion is committed. A
  second leader gives the learner the best log, and fails. The learner does not campaign, and the nodes that count four voters need its vote. It takes no lost disk. Leaderless nodes now tell each other their commit positions.
- **The damaged disks must be a minority of the former membership too.** With that assumption dropped, a random search loses data after 3,710 runs: two of the first three nodes return with
  disks from before the changes, the third has missed the last one, and the three are cut off from the others. They observe exactly what the old cell would, so no rule can help.

| Voters | Terms | Faults | Without loss, second leader or stall |
|---|---|---|---|
| 3 | 2 | 1 shutdown, 1 rollback | 1,594,788 states |
| 3, coarse | 2 | 2 shutdowns, 2 rollbacks | 11,132,796 states |
| 5, coarse | 2 | 1 shutdown, 1 rollback | 640,963 states |
| 3 to 4, coarse | 2 | 1 change, 1 shutdown, 1 rollback | 12,446,799 states |
| 4 to 3, coarse | 2 | The same | 12,241,471 states |
| 3; 5 | 12 | Up to 22, random | 1,000,000; 250,000 runs |
| 3 of 4 nodes; 3 of 5; 5 of 6 | 12 | Up to 22 and 5 changes, random | 500,000; 250,000; 125,000 runs |

*Coarse* makes rounds and elections atomic. States are compared by 64-bit hashes. The first checker kept less for each round, and so reached further without changes: 45 million states of three nodes with two shutdowns and a
rollback, and 6.8 million of five with one shutdown and two rollbacks.

One mutant of the first checker, in which a confirmed disk takes a reported floor, no longer fails in 6.8 million states, probably because a witness with a floor beyond the node's log is now refused. We removed it.
Each of the model's other 21 mutants fails a search, and each of the 42 in `make simulation-mutants` fails a test. Random faults catch few of the latter, so each rule has a directed test.
