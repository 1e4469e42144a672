# A rolled-back cell acknowledged a cluster that had left

**Found** by a review, and listed as a known issue of release 0.3.0. All disks of a cell were rolled back in place while the directory was down.

**Cause.** A node that had just started asked only the directory, although every cell has a copy.

**Fix.** Until the directory has answered, the cell asks all others, and takes their records of clusters that have left it. It takes no other record, which could open a cluster before the directory has that. The case remains in which no cell that knows of the move answers: the disks and all messages then equal those of an ordinary restart, after which the cell must check its clusters. Refusing until the directory answers would stop a cell in every such outage.

**Test.** `TestRolledBackCellWithoutTheDirectoryAsksTheOtherCells` in `test/cells`. The remaining case is an expected failure there.

**Cost.** Up to 1 s more before the first acknowledgement, if the directory and a further cell are both silent.
