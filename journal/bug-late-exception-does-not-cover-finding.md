# An exception that is added after the alert does not cover its finding (open)

**Found by** an independent tester (a model).

**How it showed.** Further actions were `safe` under the exception, but the finding lacked `excepted`, and `status --exit-code` stayed at 1.

**Cause.** The ledger marks a condition as excepted only when it begins.

**Fix.** None was tried. The error is on the safe side.

**Test.** `late_exception_does_not_cover_finding.py` in `test/knownbugs`, an expected failure.
