# After a closure, an enabled rule or a brief further loss of coverage never paged

**Found by** the developer (a model) by reading. An independent tester (a model) confirmed the first case and found the second.

**How it showed.** An operator closed the `window-lost` of a lasting loss. Then a further rule, which was off when it lost its coverage, was switched on. Or the source lost and regained
a further rule within one step. Neither paged.

**Cause.** The tracker derived a further loss by comparing the coverages of two results. A result has only its last coverage, and a configuration changes none. The tracker also cannot
tell a lost rule from one that was never covered.

**Fix.** The engine sees every coverage and configuration in order, so it now keeps the enabled rules that are lost. A result names the first version at which that set grew, and the tracker
pages for it if no incident is open. It does so before it applies the result's windows, which can end the loss. For the same reason, a split step reports the version in its first part.
The comparison of coverages stays for corrections, which restate only the state.

**Tests.** `TestBriefFurtherLossOfCoveragePagesAfterAClosure`, `TestUncoveredRuleThatIsEnabledAfterAClosurePagesOnce`, `TestFurtherLossThatEndsWithItsWindowPagesAndResolves`,
`TestLossOfARuleIsReportedOnceAcrossReloads` and `TestSplitStepReportsALossWithItsFirstPart`. On three real nodes with a webhook, both cases paged only with the fix,
and neither a kill nor a restart repeated a page.

**Cost.** Two optional fields, outside the digest: `lost_rules` in an epoch's state, and `coverage_loss_version` in a result. A checkpoint of an earlier unreleased build lacks the first,
so a loss that was closed under that build can page once more.
