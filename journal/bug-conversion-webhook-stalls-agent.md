# A failing conversion webhook still stopped all checking

**Found by** an independent tester (a model), on a real API server. The cluster read `source-silent`, and an unrelated over-commit had no alert.

| Trigger | Cause | Fix |
|---|---|---|
| The definition is updated while the webhook is down | The new watch cache never fills, and the agent retried its watch without limit. | After five refused watches it lists the kind, which shows the failure. |
| The webhook hangs | Each connection waited 30 s for a list, and so timed out. | That list runs in the background. The kind is unreadable until it succeeds. |
| The definition ends the agent's version: a stall of 75 s | A regression of the [lists in another version](bug-unserved-version-skips-events.md), which were retried. | It counts as a [deleted definition](bug-deleted-definition-skips-events.md). |

**Tests.** One each in `internal/source/kube/apiserver`, with `ConversionWebhook` in its name. They fail without the fixes.

**Cost.** A list for every five refused watches. Checking still stops for the 30 s in which a hung webhook first times out.
