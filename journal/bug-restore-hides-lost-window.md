# A restore hid the lost window of a cluster that its backup lacked

- **Found by** an independent tester (a model).
- **Symptom.** The source continued with a snapshot. Unchecked versions and the frozen charges were gone, with no page and exit code 0.
- **Cause.** The cell took that snapshot for the cluster's attachment, before which nothing is expected to be checked.
- **Fix.** Before it is confirmed, the cell marks each cluster that it owns and lacks. The mark moves with the incidents. The first window of such a cluster pages, and counts in the status.
- **Test.** `TestSnapshotOfAClusterThatARestoreHasLostReportsItsWindow`.
- **Cost.** One command and two fields of the incidents' state, and `reattached` in the status. The window starts at version 1, because the earlier verdicts are lost too.

**A bug of that fix (open),** found by an independent tester (a model): a source that resends its first snapshot and all later actions has lost nothing, and still gets the page. The version of
the attachment is lost with the cell, so the cell cannot tell the two snapshots apart. The directory could record it; that was not built. The fix stays, because a hidden window is worse
than one warning. `resent_first_snapshot_pages_lost_window.py` is the expected failure.

Two ways to record it were examined, without code. The assignment cannot have it, because an agent's lease creates that record before any version is known. A later record needs a generation,
which refuses the requests in flight and makes every cluster count as moved. A table of its own in the directory would work, except for the clusters of the directory's cell, and needs a new exchange between cells.

**A failed attempt.** A result reported that its snapshot had `prev_version` 0, and the tracker then took that for the attachment. The script passed. But a source that starts again
also sends `prev_version` 0: with a snapshot of version 2000 after the restore, the lost versions 1000 to 1999 no longer paged. That is the first bug again, so the code was dropped.
Nothing in the snapshot tells the two apart. The table in the directory is still untried.
