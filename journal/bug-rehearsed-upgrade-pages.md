# A rehearsal of the upgrade paged the real receivers

- **Found by** an independent tester (a model).
- **Symptom.** A backup of a fleet's cell was restored with the new release while the fleet still ran 0.1.0. The trial paged `cluster-unchecked`.
- **Cause.** Release 0.1.0 has no digests in `/readyz`, and such a reply counted as none.
- **Fix.** A ready node without digests at the cell's servers makes the restore a trial, unless it also finds itself there.
- **Test.** `TestRestoredInstanceIsATrialIfOnlyAnEarlierReleaseAnswersAtItsServers`.
- **Cost.** None.
- **Limit.** A rehearsal whose file lists its own addresses still pages. It equals a real restore of which one node lacks `--cell`.
