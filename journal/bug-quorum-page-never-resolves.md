# A lost quorum stayed open at a webhook after a restart

**Found by** a review of the documents (by a model).

**How it showed.** A node sent `node.quorum_lost` and restarted before quorum returned. No `node.quorum_restored` followed.

**Cause.** The start of the outage, which is part of the key, was only in memory. A second outage also replaced a first whose end was not yet
accepted.

**Fix.** The node lists its reported outages for each endpoint in `outages.json`, and ends each. No request waits for that write, because a hung disk
may be the cause.

**Tests.** `TestOutageIsResolvedAfterARestart` and `TestSecondOutageDoesNotReplaceTheEndOfTheFirst`.

**Cost.** One small file in the data directory. A node that loses its disk still cannot end its outage.
