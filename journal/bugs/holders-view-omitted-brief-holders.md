# The holders view omitted brief holders, and misstated ends

**Found by** a tester, who compared the view with an alert and with `plimsoll holders`.

**Effect.** A pod that began and ended in one batch was absent, and the peak was below the alert's. A pod that ended after the view read as still existing, and an end in a lost window as certain.

**Cause.** The recorder read the ledger once for each batch, and merged the states of one time. The table ignored the gaps and the end of the view.

**Fix.** The recorder splits a batch before each action that can end a holder, and keeps states without a duration. The table marks the holders that touch a gap, and says `after` the view's end.

**Test.** `TestHoldersViewHasBriefHoldersAndBoundedEnds`.
