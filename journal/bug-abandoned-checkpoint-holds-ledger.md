# An abandoned checkpoint held its ledgers until a garbage collection

**Found by** `TestSeedReproducesRun`, after [a change to elections](bug-leader-steps-down-during-stalls.md) gave its third seed another course.

**How it showed.** Two simulations with one seed differed in 7 of 8 runs, and in none without the garbage collector. One ledger's file differed by a few bytes, and so did the pause after writing it. No verdict depends on that.

**Cause.** A ledger reuses no space while it has a frozen view. An abandoned checkpoint left its views to the garbage collector, whose timing then decided the order of later records.

**Fix.** The checkpoint releases each view that it will not write.

**Test.** `TestSeedReproducesRun`.

**Cost.** None.
