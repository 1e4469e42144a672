# A replacement card inherits the charge of a withdrawn card (open)

**Found by** a model, in an earlier review.

**How it showed.** A card with a held partition was replaced by one with another counter set and the same partition names. Its first allocation was a false `counter-overcommit`.

**Cause.** The ledger takes a known device that consumes a new counter for a rename, and moves the frozen charges.

**Fix.** None is possible without an identity of the card. Apart from their names, the slices equal those of a driver that renames a set and omits a held device, which is a real over-commit. The ledger prefers the false alert to the missed one.

**Test.** An expected failure in `internal/source/kube/adapters/testdata/open-bugs.txt`.
