# An incident report called an offender a victim after a new epoch

**Found** by a test of the operator's tools, with two alerts in one epoch and a third in the next.

**Cause.** The report took alerts up to the version of the incident's last one. If that was in another epoch, it took only the first alert, and none of a middle epoch.

**Fix.** Every alert of an epoch before that of the last alert counts, and the report then continues in the next epoch.

**Test.** "alerts in three epochs" of `TestIncidentReportFollowsEverySubjectEpochAndCharge` in `test/cells`.

**Cost.** None.
