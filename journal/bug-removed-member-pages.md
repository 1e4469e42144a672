# A removed member paged for a lost quorum (open)

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A node that ran for `unchecked_after` beyond `members remove` sent `node.quorum_lost` from a healthy cell. Nothing resolved it.
- **Cause.** The notifier did not look at the membership.
- **Code was tried, but is not included.** A process that has had quorum as a member reports no outage once its committed membership lacks it. The first condition keeps the page of a new node that has yet to apply its own addition.
  The tester's script passed with that change. It missed the deadline for product code.
- **Test.** `removed_member_pages_lost_quorum.py` in `test/knownbugs` is the expected failure.
