# Two names were merged, and one was split

**Found by** an independent tester (a model).

**How it showed.** Pods whose names differed in a lone surrogate counted as one, so an over-commit was `safe`. `c` and `c@1` were both live, and `c` paged again and again.

**Cause.** The JSON decoder replaces such an escape with U+FFFD. Retirement compared epoch numbers, which are 1 for both.

**Fix.** Such a name is refused as invalid UTF-8. Every epoch but the last in order is retired.

**Test.** `TestLoneSurrogateIsRefused`, `TestExplicitFirstEpochRetiresTheNameWithoutSuffix`.

**Cost.** Not measured.
