# Alertmanager's routes for a cluster stopped matching at a new epoch

- **Found by** a test with a real agent and Alertmanager.
- **Symptom.** A page with `cluster="eu-1@2"` went to the default receiver.
- **Cause.** The label copied the incident's cluster, which includes the epoch.
- **Fix.** An incident that opens at feature version 4 records that its label omits the epoch. Earlier ones keep theirs, since Alertmanager identifies an alert by its labels.
- **Test.** `TestClusterLabelOmitsTheEpochOfANewIncident`.
- **Cost.** A route or silence that names an epoch no longer matches. The label `incident` still has it.
