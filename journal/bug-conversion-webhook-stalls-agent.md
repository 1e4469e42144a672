# A failing conversion webhook still stopped all checking

**Found by** an independent tester (a model), on a real API server. The cluster read `source-silent`, and an unrelated over-commit had no alert.

| Trigger | Cause | Fix |
|---|---|---|
| The definition is updated while the webhook is down | The new watch cache never fills, and the agent retried its watch without limit. | After five refused watches it lists the kind, which shows the failure to the next discovery. |
| The webhook hangs | Each connection waited 30 s for a list, and so timed out. | That list runs in the background. The kind is unreadable until it succeeds. |
| The definition ends the agent's version: a stall of 75 s | A regression of the [lists in another version](bug-unserved-version-skips-events.md), which were retried. | None. |

**Tests.** One each in `internal/source/kube/apiserver`, with `ConversionWebhook` in its name. The first two fail without the fixes, and the third is an expected failure.

**Cost.** A list for every five refused watches. Checking still stops for about 80 s, and 30 s more if the webhook hangs.

**A failed attempt** ended the watches at the first failure, which cut that to a few seconds. Another tester (a model) showed that an outage of 2 s then became a coverage gap
or a lost window of 22 s, where waiting loses nothing. It was undone.

A third tester (a model) showed that the stall does not end after 80 s if only past revisions need the failed webhook, because the discovery lists the present one. That is open too.

**Later.** The kind now becomes [a coverage gap](failed-custom-kinds.md) within seconds, also if only past revisions need the webhook.
