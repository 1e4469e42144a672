# Several empty cells acknowledged the actions of an added cell

- **Found by** the author of the [fix for one cell](bug-empty-directory-keeps-second-owner.md).
- **Symptom.** All cells of the file lost their disks while an added cell was down. They acknowledged its clusters' actions, and dropped them when it returned.
- **Cause.** Only the lost disks recorded the added cell. The others then had the same state, files and messages as a new fleet.
- **Fix.** `cells add` refuses a cell that the file of the directory's node, read again, does not list. Empty cells wait for every cell of their file, and the directory
  is not seeded while another of its nodes lists a further cell.
- **First fix, replaced.** Every new fleet waited for `cells confirm`. That did not depend on the file, but stopped every program that starts a fleet as release 0.1.0 describes.
- **Rejected.** Passing the acknowledged actions to the returning owner. After a snapshot they have verdicts from a ledger without the frozen charges, and would get second ones.
- **Tests.** `TestCellIsAddedOnlyOnceTheFileListsIt`, `TestSeveralEmptyCellsWaitForAnAddedCell`, `TestEmptyDirectoryWaitsForACellInTheFileOfOneNode`.
- **Cost.** One edit before each `cells add`. A new fleet of one cell no longer needs `cells confirm`.
- **Limit.** Empty cells whose files are all from before the addition still equal a new fleet, now also if those list one cell (`TestSecondOwnerEndsOnceTheAddedCellCalls`).
  `TestOpenBugEmptyDirectoryWithAStaleFileAcceptsAClusterOfAnAddedCell` is the expected failure.

**A bug of that fix,** found by an independent tester (a model): one edited file was enough for `cells add`, and the loss returned when that node got a peer's file. The command now checks
each node of the directory that answers, by the field `file_cells` of a report (`TestCellIsNotAddedWhileTheFileOfAnotherNodeLacksIt`). A fleet that grew before this check needs its files edited by hand.
