# Applying own rules was a crash loop

**Found by** a tester (a model), on a cell of three with 3 GiB each.

**How it showed.** 12 own rules that 1.5 million pods break were applied. A majority was killed, and again after each restart.

**Cause.** A configuration reaches every cluster at once, and its step added 18 million conditions without admission.

**Options.** A bound in proportion to the ledger fails for ledgers near their limit. A refusal by the worst case refuses rules that hold. A deterministic stop needs each cluster's share of the free memory in the log,
and does nothing for a log of release 0.3.0.

**Fix.** The ledger can evaluate new rules without storing their conditions. `config apply` does that first, unless the worst case fits, and refuses what does not fit. A node does it again before a cluster's step,
and lets that cluster wait until it has room. Waiting changes no result, so it also ends the crash loop of an old log: once the rules are removed, the waiting clusters pass both configurations in turn.
The conditions of a rebuild are merged in portions of 65,536.

The same growth follows when the rules come first, and then the snapshots of many clusters. So under own rules, a task that is not small waits while the ledgers are a quarter above their limit.
The findings of one step have [a bound of their own](one-step-breaks-own-rules.md).

**Regressions,** found by an independent tester (a model).

- An edit of a rule counted as a new rule, so narrowing one was refused. The estimate now subtracts the rules that are replaced.
- A cluster whose findings alone exceed the limit of the ledgers stayed stopped after the rules were removed. A removed configuration may now use three quarters of `--memory-limit`.
  Beyond that, a log of feature version 3 is still open, and needs a higher limit: skipping the step would change its digest, and taking it would end the node.

**Tests.** `TestEditOfOwnRulesCountsOnlyWhatItAdds`, `TestRemovedOwnRulesMayBrieflyExceedTheLimitOfTheLedgers`, `TestOwnRulesWhoseFindingsDoNotFitAreRefused`, `TestCommittedOwnRulesWaitForMemoryAndLoseNothing`, `TestSnapshotsThatBreakOwnRulesWaitForMemoryAndLoseNothing`.

**Cost.** New rules are evaluated up to three times. The refusal in the case above takes 1.3 s. Nothing is added to an action.
