# Parts of two uploads were evaluated as one snapshot

**Found by** an independent tester (a model).

**How it showed.** A source uploaded part 0, restarted, and uploaded the same state in another order. The old part 0 and the new part 1 were applied: a false page, and a frozen charge lost.

**Cause.** The chain reported the conflicting part, and still evaluated the assembly.

**Fix.** An action in several parts with a conflicting part is never evaluated. Once complete it gets `unchecked`, and any later snapshot applies.
A second upload whose other parts complete the first before any repeated part arrives still cannot be told from it: that needs an upload ID in each part.

**Test.** `TestPartsOfTwoUploadsAreNotEvaluated`.

**Cost.** The source must send another snapshot.

What remained is taken up in [requests-and-their-history.md](requests-and-their-history.md).
