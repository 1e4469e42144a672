# An own counter above 9.2P alerted below its limit

**Found by** an independent tester (a model).

**How it showed.** 9Pi of a 10Pi pool raised a critical `counter-overcommit`.

**Cause.** The limit was clamped to the largest amount in thousandths.

**Fix.** Such a limit is omitted and the coverage says so, as for a quota.

**Test.** `TestOwnCounterOmitsALimitThatOverflowsInThousandths`.

**Cost.** A real excess of such a limit is not checked.
