# Failing over a lost cell

**Problem.** A destroyed cell of a fleet could be restored only on new nodes, and if it kept the directory, nothing moved until then. Its clusters had to continue on the cells that still ran.

## Where the archived state is replayed

A cluster's ledger can be replayed by itself, but its verdicts, lease, incidents and deliveries come from the control log of the whole cell. So something has to run that cell's state machines.

| Option | Result |
|---|---|
| Each target replays its clusters from the archive | Not built. Every target would replay the whole control log, and the lease, the incidents and the verdicts would need a second way into a cell. |
| A surviving node hosts the restored cell behind its own listener | Not built. It needs no flags and no further address. But the node of a working cell would hold all ledgers of the lost one besides its own, at the time when the fleet can least afford to lose it. |
| The command hosts the restored cell, and drains it | Chosen. Every step is one of a restore or of a move. The cost is that the command needs the credentials of a node, and an address. |

The temporary instance archives like any other, and a move archives its arrival. So a killed command leaves a lost cell with a newer timeline, and the command has no state of its own.
The instance has one disk, so it [acknowledges only what it has archived](bugs/temporary-instance-acknowledged-with-one-disk.md).

## The directory

| Option | Result |
|---|---|
| The temporary instance becomes the directory, and then hands that over | Not built. If the command is killed after the handover is committed and before another cell has read it, the fleet and the archive name different directories, and neither lists the next instance. |
| A surviving cell takes over first, and rebuilds the directory like a restored one | Chosen. The rest is then the failover of an ordinary cell. |

A cut-off directory can go on editing its layout, so the successor's revision jumps by a million for each position of the successor in the list of cells. That also orders two concurrent successors.
The first version waited for a witness, as a restored directory does. With two of three cells lost there was none, although the successor itself has kept its data.

## What the sources lacked

| Found | Change |
|---|---|
| A client that was never redirected knew no other cell. | It reads the cell map after its first write, but routes by it only once another cell says that its own has been replaced. Its servers can be a proxy. |
| A client looked for a new route only if no node answered. A replaced instance answers 503 for good. | A 503 from every node counts too. |
| Kept batches were looked up by the cluster's present servers, so after a change of servers a snapshot could overtake them, and an agent gave up its lease. | The queues of servers that are no longer listed count too. |

## Pages without a cluster

A restored cell ends the unknown pages of its predecessor after 90 s, so that what still stands can page first. The temporary instance lives for seconds. Its clusters carry that duty to their new cells,
and nothing without a cluster can page again in a cell that is being removed. So the command ends those pages at once, before the removal.

## Measurements

Three secured cells of three nodes, and the command, shared 20 cores of a busy machine at a high priority. Every cluster of the `reference` preset was in the lost cell, and the load of 30,000 actions/s went on.
The archive was a directory. Each run then verified every verdict and alert against the ground truth.

| Load before the loss | Lost cell | From the start of the command until the fleet is `current` |
|---|---|---|
| 15 s | The directory's | 12.5 s |
| 15 s | Another | 12.2 s |
| 40 s, with 1 s of probes added to the command | The directory's | 13.6 s |
| 40 s, with 1 s of probes added to the command | Another | 13.2 s |

The target is 60 s. A remote store was not measured, and neither was the longest log, which has 256 MiB, or about 150 s of this load.

## The simulation

`TestRandomFailovers` passed 23 of its first 24 seeds. In the other, the directory was lost before a cell that had just been added had joined. That cell looks for the directory of its file, so the drain waited for it.
Sending it the layout would be wrong, because a cell with a layout no longer reports the clusters that it brings along. So the operator has to edit its file, as the reference says, and the test now lets the cell join first.

## What an independent test found

A tester (a model) destroyed loaded cells during moves and uploads, with the store down and behind a partition, killed the command, and compared the fleet's alerts and pages with the sequence that it had sent.

| Found | Cause | Change |
|---|---|---|
| A cluster lost its ledger, although the archive had it. | The archive ended with its prepared arrival. A later move off the lost cell was pending, and its cancellation replaced the arrival's record, so the arrival counted as incomplete. | A restored cell first unfences such an arrival. |
| The alerts of a removed cell were lost with the directory's cell. | The directory had the only copy until its next upload. | The directory archives them before the removal. So a drain also waits for the directory's store. |
| A slow command replaced the instance of a second one, and lost what that had archived. | Only the timeline that was newest at the start is fenced. | The command looks for a later timeline before each request that lists its instance. A pause between the two needed [a compare-and-set](bugs/paused-failover-replaced-a-later-one.md). |
| With `--from`, the temporary instance uploaded to `archive.url`. | Only the restore used the flag. | The instance uses it too. |
| `--timeout` did not end a move that got 503. | The client repeats such a move without a limit. | The command fails once no move has ended for that time. |
| A target acknowledged actions that were in no log. | [The copy filter](bugs/ingest.md#a-batch-was-dropped-as-a-copy-of-another-clusters-batch) | Its seed |
