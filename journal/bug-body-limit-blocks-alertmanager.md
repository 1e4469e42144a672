# A body limit in front of an Alertmanager blocked a whole batch for good

**Found by** an independent tester (a model).

**How it showed.** With a receiver that answers 413 above some size, none of 100 incidents was delivered.

**Cause.** Every retry posted the same batch of up to 256 alerts.

**Fix.** After a 413 the batch is halved. A single alert is posted without its description and tenants.

**Test.** `TestBodyLimitBlocksNoIncident`.

**Cost.** The limit is not remembered, so each refresh repeats some refused requests.
