# A rehearsal of the upgrade pages the real receivers (open)

- **Found by** an independent tester (a model).
- **Symptom.** A backup of a fleet's cell was restored with the new release while the fleet still ran 0.1.0. The trial paged `cluster-unchecked`.
- **Cause.** Release 0.1.0 has no digests in `/readyz`, and such a reply counted as none.
- **Failed attempt.** A ready node without digests at the cell's servers made the restore a trial. Another independent tester (a model) showed that any node outside a fleet at a former address
  then silenced a real restore. It was reverted, because a missed page is worse than a false one.
- **Test.** `TestOpenBugTrialBesideAnEarlierReleaseCountsAsTheRealCell` is the expected failure.
