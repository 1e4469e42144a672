# A conflicting duplicate went unnoticed after 70 minutes

**Found by** a review of the documents (by a model).

**How it showed.** A source that was restored without a new epoch sent old versions with other content. They were acknowledged and dropped, and the cluster stayed `current`.

**Cause.** Digests expired by age alone.

**Fix.** An epoch's newest 1,048,576 digests do not expire. Older conflicts are still not named, but such a source's heartbeats are below the chain and no longer count, so it pages as `source-silent`. Digests for all retained verdicts would take 39 GB for three days at 30,000 actions/s.

**Test.** `TestNewestDigestsOutlastTheirAge`.

**Cost.** Up to about 10 MB of disk for each epoch.
