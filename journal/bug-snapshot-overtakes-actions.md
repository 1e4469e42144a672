# The client let a snapshot overtake its own earlier batches

- **Found by** an independent tester (a model).
- **Symptom.** With one node paused, `send` of two recordings exited 0, but 18,589 of 20,010 actions ended `unchecked`, and 19 of 20 violations never alerted.
- **Cause.** Batches travel concurrently. A snapshot that links to the chain applies at once, so the batches still under way fell into its lost window.
  The first action of a new epoch does the same to the old epoch.
- **Fix.** In `Send` and in a `Sender`, such an action starts a batch that waits for the earlier batches of its cluster.
  At first each part also waited for the previous one. An independent tester (a model) showed that 3,500 small parts then took 10.1 s instead of 0.7.
- **Test.** `TestSnapshotAndNewEpochWaitForEarlierBatches`, `TestPartsOfOneSnapshotShareBatches`.
- **Cost.** One round trip before a snapshot. Not measured.
