# One console request took 17 s of a core

**Found by** a design review.

**Effect.** A filter with a node name of 15,000 bytes, on 14,000 nodes, kept a core busy for 17 s.

**Cause.** The suggestions computed the edit distance to every name, without a timeout.

**Fix.** Names whose lengths differ too much are skipped, and the search ends with its request.

**Test.** `TestNamesOfOtherLengthsAreNotCompared`.

**Cost.** None.
