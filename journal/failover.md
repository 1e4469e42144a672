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
The instance acknowledges actions with one disk. Agents and the Go client keep those until they are archived; a source that keeps nothing can lose the last 2 s if the command's machine is lost too.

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
