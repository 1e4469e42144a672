# A successor of the directory waited for a removed cell

**Found** by the simulation. The directory was lost within a second of a removal, whose cell the operator had stopped, and the failover waited for that cell.

**Cause.** The drain succeeded before any other cell had the removal.

**Fix.** The removal succeeds only once a cell that can succeed the directory has it.

**Test.** `TestSuccessorKnowsOfARemovalThatTheLostDirectoryHasConfirmed` in `test/simulation`.

**Cost.** Two calls between cells in each drain.
