# A rule that began to page during its coverage gap never paged for what stood

**Found by** an independent tester (a model).

**How it showed.** A critical finding stood in mode `record`. The mode became `page` while a coverage gap named the rule, and no incident opened at the end of the gap.

**Cause.** A rule was noted only if it had findings at the change, and a gap hides them. The ledger had reported the condition already.

**Fix.** A rule in a coverage gap is noted too, and stays noted until the gap ends.

**Test.** `TestRuleThatBeginsToPageDuringItsCoverageGapPagesAtTheEnd`. The tester's script passes.

**Cost.** None.
