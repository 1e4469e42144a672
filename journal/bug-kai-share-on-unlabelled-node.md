# A running KAI share on a node without the memory label is an `unknown-device`

**Found by** a model that reviewed the tests, and suspected that a script in `cards.txt` expected a false alert. Open.

**The script is right.** KAI's predicate refuses a request in MiB on a node whose `GpuMemorySynced` is false, so a binding to a node that never had the label is a fault.

**Symptom.** A nearby case is false. An agent that first starts while the label is absent reports `unknown-device` for each running share in MiB, although KAI placed it correctly.

**Cause.** The share is charged to a card whose size the agent cannot state.

**Failed attempt.** A pod that was first seen admitted on such a node was not charged until the label returned. An independent tester (a model) showed that a snapshot after a lost window
then dropped charges that the ledger already had, which hid an over-commit. The agent cannot tell the two cases apart, so that change was undone.

**Test.** The expected failure `TestOpenBugRunningKAIShareIsUnknownWhileTheMemoryLabelIsAbsent` in `internal/source/kube/adapters`.
