# A new cluster was placed in a cell without a receiver

- **Found by** the tester of the operator's tools.
- **Symptom.** After `cells add`, a new cluster went to the empty cell, and its critical incident reached nobody.
- **Cause.** Placement went by load, pins and `expected_clusters` only.
- **Fix.** Without one configuration, the home selects among the cells whose receivers get all that its own would.
- **Test.** `TestNewClusterIsNotPlacedInACellWithoutItsReceivers`.
- **Cost.** The load of a cell lists the filters of its receivers.
- **Not fixed.** A pin still wins, the load decides if no cell that takes unpinned clusters has the receivers, and other settings are not compared. No code was tried for these.
