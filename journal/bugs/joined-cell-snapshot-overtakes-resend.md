# After `cells add`, a snapshot in flight overtook resent actions

**Found by** a tester, as a race in 4 of 6 runs.

**Effect.** For 24 hours after a running cell joined a fleet, its restore could turn up to 92 acknowledged actions into a lost window.

**Cause.** The batches from before the addition had the former fleet ID, which no watermark released. A snapshot carried the grant of the oldest batch as `Plimsoll-Expected-Grant`, and no cell refuses a grant of another fleet.

**Fix.** A cell whose `Plimsoll-Former-Grant` names that fleet ID is its successor: it gets those batches again, and they take its grant. The expected grant is the lowest term among the kept batches.

**Test.** `TestSnapshotExpectsTheGrantOfTheFleetThatItsCellHasJoined`.

**Cost.** The unarchived batches are sent twice when a cell joins.
