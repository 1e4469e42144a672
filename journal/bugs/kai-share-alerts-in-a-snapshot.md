# A running KAI share alerted after its node's memory label was removed

- **Found:** A review of the tests. An [earlier attempt](kubernetes-checks.md#a-running-kai-share-on-a-node-without-the-memory-label-is-an-unknown-device) left the share uncharged, which hid an over-commit.
- **Cause:** A snapshot stated the share as a new holder of a card without a size.
- **Fix:** It keeps its charge, and a snapshot states it as existing once the kubelet has admitted the pod. The card is a finding and a coverage gap, both of which are true in either history. A binding that the agent sees still alerts.
- **Test:** The script "memory label of KAI is removed in a lost window", and `TestRunningKAIShareIsOnlyAFindingWhileTheMemoryLabelIsAbsent`, which had required the alert.
- **Cost:** Needs feature version 4. If such a share is bound and admitted in a lost window and over-commits a card whose size the cell has kept, that is a finding without an alert.
