# A very late post reopened an incident in Alertmanager for ten years

**Found by** a review of the documents (by a model).

**How it showed.** From reading: the post of a former leader that arrives over 15 minutes after the resolution makes the alert fire again.

**Cause.** Resolutions were repeated for only 15 minutes.

**Fix.** Every 15 minutes the leader posts all retained resolutions, which are the last 1,000.

**Tests.** `TestOldResolutionIsPostedAgain`.

**Cost.** Four more requests to each instance in 15 minutes. The late post still pages once.
