# An over-commit in the first snapshot never alerted if its card's size came later

**Found by** an independent tester (a model), on a real API server.

**Symptom.** 100Gi of an 80Gi card were held before the agent first started. Its size became known when the agent gained a permission, a label arrived or the card recovered. The critical finding had no alert and no incident.

**Cause.** The holders of a snapshot [stayed exempt](bug-first-uid-hides-breach.md) at a device's first definition, because they can be a predecessor's.

**Fix.** A snapshot that adds a holder to an undefined device records the `uid` of the node in the device's name. If that node is still live after the first definition, the device has no predecessor.
As for any first limit, a snapshot is then `counter-overcommit`, and another action the warning `capacity-shrunk`, which pages if it lasts. The tester expected a critical page for both.

**Test.** `TestSnapshotHoldersOnLiveNodeHaveNoPredecessor` in `internal/engine/ledger` fails without the fix. `test/model` has the same decision.

**Cost.** An optional field in tracker table 12. A cell that replays such a definition from the log of an earlier commit keeps the stored verdict and disputes it.

An agent that first starts after a replacement machine has registered, and before it publishes smaller cards than its stale pods take, sends the same actions. It now gets that warning, which is why the warning was not made critical.
`TestOpenBugs` has the expected failure. Two scripts in `cards.txt` of `internal/source/kube/adapters` attached an agent at that moment and are now marked `needs-history`.
Each has a copy, in which the machine registers with its cards, that still attaches at every line.

**Regression,** found by another independent tester (a model). A snapshot that added a holder and replaced its node recorded the successor's `uid`, so its smaller cards alerted. Such a snapshot now records none. The case "replaced with holder" fails without that.
