# A named counter alerts again after a lost permission

**Found by** an independent tester (a model), on a real API server. Open.

**Symptom.** A quota or a queue is exceeded, which alerts. The agent loses and regains its permission for one kind that charges it, such as PersistentVolumeClaims or PodGroups. The same excess alerts again.

**Cause.** The snapshot that states the gap omits the holders of that kind, so the ledger removes them, and the next snapshot adds them as new charges.
A gap names only rules, so the ledger cannot tell a hidden holder from a deleted one.

**Attempts.**

- Keeping every unlisted holder of a partly listed family was built, and [removed again](bug-coverage-gap-erases-charges.md): a deleted pod stayed charged.
- Muting conditions that were reported before the gap was built, and did not fix the quota: that gap names no rule, so its condition clears.
- Naming `quota-exceeded` in that gap would stop the check of pods, which turns a repeated alert into missed ones.
- Taking all charges of the snapshot that ends a gap as `existing` was built. It removed the queue's second alert, but made an excess that began during the gap `safe`.

A fix needs a gap that names the holders which it hides, which changes the encodings of actions and checkpoints.

**Test.** The expected failures `test/knownbugs/testdata/agent/volume_claim_gap_repeats_quota_exceeded.py`, and "exceeded queue alerts once across a gap of PodGroups" in `internal/source/kube/adapters/testdata/open-bugs.txt`.
