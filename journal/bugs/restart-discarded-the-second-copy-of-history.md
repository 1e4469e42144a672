# A restart gave up the second copy of recent history

- **Found by** a test with real processes: one node of three is down, a second restarts, and the third loses its disk.
- **Symptom.** All nodes stayed `repairing`, and alerts that two nodes had served answered 503 for good.
- **Cause.** The restarted node copied a peer's checkpoint because that was faster than replay. The copy omits sealed history, and its installation drops the logs that could produce it again.
- **Fix.** Such an optional copy starts, and is installed, only while enough peers for a majority are `serving` and copy nothing themselves. Otherwise the node replays.
- **Not built.** Keeping the former checkpoint and its logs until the fetch ends needs a second pipeline to replay them.
- **Tests.** `TestRestartKeepsTheSecondCopyOfTheHistory`, `TestOptionalDownloadIsDiscardedIfAPeerStopsServing`.
- **Cost.** With a peer down, a node of three that is far behind takes as long as its replay to become ready. It votes and acknowledges meanwhile.
- **Open.** A node whose leader has truncated the entries that it needs must still copy. And history that no node has still stops a cluster at a duplicate (`TestOpenBugDuplicateOfLostHistoryStopsItsCluster`):
  reading it as expired would need a committed decision, since an absent node may return with it and compute another result. No code was tried for that.
