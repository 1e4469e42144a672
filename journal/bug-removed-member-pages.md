# A removed member paged for a lost quorum

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A node that ran for `unchecked_after` beyond `members remove` sent `node.quorum_lost` from a healthy cell. Nothing resolved it.
- **Cause.** The notifier did not look at the membership.
- **Fix.** A process that has had quorum as a member reports no outage once its committed membership lacks it. The first condition keeps the page of a new node that has yet to apply its own addition.
- **Test.** `TestRemovedMemberReportsNoLostQuorum`, and `TestNodeThatHasYetToApplyItsAdditionReportsALostQuorum` for the opposite case.
- **Cost.** None.
- **Remaining.** A node that misses its removal, or is started again, still pages. So does the last node of a drained cell that is stopped node by node. No code was tried for those.

What remained is taken up in [outages-outside-the-log.md](outages-outside-the-log.md).
