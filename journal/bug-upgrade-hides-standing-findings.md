# A critical finding from release 0.1.0 opened no incident after the upgrade

**Found by** an independent tester (a model).

**How it showed.** A first snapshot with an over-committed node was checked by 0.1.0. After the upgrade `plimsoll findings` listed it, and nothing paged.

**Cause.** Release 0.1.0 paged only for alerts outside a first snapshot. The conversion marks every condition as reported, and converted only the
incidents that existed. So a finding under an exception did not page at its expiry either.

**Fix.** The conversion opens one `existing-conditions` incident for each cluster, with the critical findings that no open incident follows. A finding
that an exception covers for every actor is suppressed in the ledger instead, which announces it when the exception ends.

**Tests.** `TestCriticalFindingsWithoutAnIncidentPageAtTheUpgrade` and `TestFindingThatIsExceptedAtTheUpgradePagesAtTheExpiry`. The first case was rerun on three real nodes.

**Cost.** The conversion reads every finding once. The old ledger has no actors, so a finding that is excepted only for its actor, or under a related rule, pages once. The first version
suppressed those too, and a second tester (a model) showed that this hid other actors' findings (`TestExceptionOfAnotherActorOrRuleHidesNoFindingAtTheUpgrade`).
A critical incident with more than 64 subjects stands for all findings of its rule, as it did in 0.1.0.
