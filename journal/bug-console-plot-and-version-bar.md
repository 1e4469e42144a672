# The plot blamed the wrong tenant, and the version bar hid ranges

Found by an independent tester (a model).

**Symptom.** If the violator was not among the five largest holders, the stack crossed the limit at a safe version, under another tenant.
A gap hid a lost window just before it, a silent cluster's last checked version was painted as unchecked, and an empty cluster had "Versions 1 to 0".

**Cause.** Unlisted charges were dated at version 0. Segments were widened to a minimum and drawn over each other.

**Fix.** Unlisted charges appear at the alert's version, the only one at which they are known. The bar is a partition of the versions, laid out side by side.

**Tests.** `TestPlotCrossesLimitAtVersionOfUnlistedViolator`, `TestVersionBarShowsEachRangeOnce`.

**Cost.** Columns before the alert are a lower bound, as the caption says. Speed was not measured.
