# Several empty cells acknowledged the actions of an added cell

- **Found by** the author of the [fix for one cell](bug-empty-directory-keeps-second-owner.md).
- **Symptom.** All cells of the file lost their disks while an added cell was down. They acknowledged its clusters' actions, and dropped them when it returned.
- **Cause.** Several empty cells counted as a new fleet. They have the same disks, flags and messages as one, so no rule of theirs can tell the two apart.
- **Fix.** Empty cells wait for `cells confirm`, which is refused if it names a cell that they do not know, or for a call from the added cell.
- **Rejected.** Passing the acknowledged actions to the returning owner. After a snapshot they have verdicts from a ledger without the frozen charges, and would get second ones.
- **Test.** `TestSeveralEmptyCellsWaitForAnAddedCell`.
- **Cost.** Every new fleet needs `cells confirm` once, unless one of its cells already has clusters. `cells start` runs it. An operator who omits the added cell from that list still gets two owners.
