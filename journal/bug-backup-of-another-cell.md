# A cell that was restored from another cell's backup was confirmed (open)

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The fleet's feed had the other cell's alerts twice, and the restored cell paged `cluster-unchecked` for a current cluster.
- **Cause.** `confirmCell` overwrote a confirmation of another name.
- **Code was tried, but is not included.** A new instance whose state was registered under another name neither registers nor is confirmed. It answers 503 with both names, and counts as a trial restore, so it does not page.
  The tester's script passed with that change. It missed the deadline for product code.
- **Test.** `backup_of_another_cell_is_confirmed.py` in `test/knownbugs` is the expected failure.
