# The silence of a new cluster stayed in its home cell

**Found by** a tester (a model), who followed the guide to attaching a cluster in a fleet of two cells: 3 of 8 silenced clusters paged.

**Cause.** Until its first report a cluster's home cell takes its silences. Placement then selected another cell, and only a move takes silences along.

**Options.** Keeping a silenced cluster at home fails for a pinned one. A handover at the assignment would add a second cell's commit to the first acknowledgement.

**Fix.** A silence of an expected cluster without an owner assigns it first, and is then redirected like any other.

**First attempt.** It assigned every name. A tester showed that a mistyped one then had a record for good, and paged `cluster-unchecked` after a failover. So the bug stays open for a cluster that is not expected (`TestOpenBugSilenceOfAnUnexpectedClusterGivesItNoOwner`).

**Test.** `TestSilenceOfANewClusterIsInTheCellThatGetsTheCluster`.

**Cost.** Such a silence needs the directory.
