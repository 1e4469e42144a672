# A child counter made a snapshot's larger device `capacity-inflated`

**Found by** an independent tester (a model), as a regression of [the baselines of named devices](bug-named-device-has-no-baseline.md).

**Symptom.** A snapshot raised a device's limit from 80 to 160, and replaced its holder of 60 by one of 120. That warned if the device had a child counter, even an idle one.

**Cause.** A snapshot that adds all holders of a device is believed, since the device may have been idle in between. That test read only direct holders, so it excluded every parent.

**Fix.** It also reads the holders of the descendants.

**Test.** `TestSnapshotThatReplacesAllHoldersBelowDeviceIsBelieved` in `internal/engine/ledger` fails without the fix. `test/model` has the same decision.

**Cost.** A snapshot visits a raised device's descendants until it finds an earlier holder. A cell that replays such a snapshot from the log of an earlier commit keeps the stored verdict and disputes it.

Another independent tester (a model) found that an earlier holder of another resource caused the same warning. Only holders of the raised resource now count: `TestHolderOfAnotherResourceKeepsNoBaselineInSnapshot`.

A third tester (a model) found the same warning for [a holder from another device](bug-moved-holder-makes-snapshot-inflated.md).
