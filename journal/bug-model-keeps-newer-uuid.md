# The model kept the wrong UUID of two equal entries

**Found by** `TestRepeatedChangesMatchModel/claims`, with `-rapid.seed=43076`.

**Symptom.** The ledger had a `device-conflict` finding that the model lacked.

**Cause.** The model was wrong. One transaction gave an entry a new UUID, and then resized an older entry on that device, with the former UUID, so that both were equal. A later `allocate` kept one. The model ordered the UUIDs by version, and broke the tie by the age of the entries. As separate actions, the same changes make both the model and the ledger drop the resized entry's UUID, and [a transaction](../docs/ledger.md#transactions) applies its changes as separate actions would be.

**Fix.** `sortIdentities` breaks the tie against the entry that the last `allocate` added or resized. The ledger is unchanged.

**Test.** `TestResizedEntryIsNewerThanEqualEntryOfSameVersion` in `test/model`. Without the fix, only the model's verdict after the transaction fails.

**Cost.** None.
