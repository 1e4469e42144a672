# A cluster that `recover` had revived repeated its alerts

- **Found by** an independent tester (a model).
- **Symptom.** The control log had a cluster's deletion, and its action log had lost it. The source sent the lost actions again, and their alerts were in the feed twice.
- **Cause.** Admission took the deleted epoch from the action log alone. The verdicts that would have marked the repeats were deleted.
- **Fix.** Admission also refuses the epochs whose deletion the control log has. The leases already stored those, and send an agent to the next epoch. Only an arriving cluster lowers that number.
- **Rejected.** Deleting the cluster again during the reconciliation. That would also delete the published verdicts of a later epoch, whose alerts would then repeat.
- **Test.** `TestRevivedClusterRefusesItsDeletedEpoch`.
- **Cost.** None. The revived cluster stays `unchecked` until it is deleted again or a later epoch retires it.
