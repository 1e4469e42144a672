# A custom kind that fails is a coverage gap

**Problem.** One unreadable custom kind stopped the merge of all kinds. A deleted definition lost a window of all of them ([1](bugs/kubernetes-source.md#writes-just-before-the-deletion-of-their-definition-were-skipped), [2](bugs/ingest.md#a-restart-across-the-end-of-a-custom-kinds-version-loses-a-window)),
and a failed conversion webhook [stopped all checking](bugs/pages.md#a-failing-conversion-webhook-still-stopped-all-checking) for 80 s or without limit.

## Options

| Option | Result |
|---|---|
| State the gap in the next action, and keep following | No reload. But the state then depends on when the failure was noticed, so a standby or a successor cannot reproduce the chain. Rejected. |
| End the watches at once, and change the scope | The snapshot needs an unused version. In a busy cluster the next revision is usually an action. |
| Release the following events of other kinds first | Chosen. A revision of another kind is not one of the failed kind, so the merger ends exactly before a revision that gives no action. |
| A gap at every deletion of a definition | Sound, but each ordinary uninstallation would report lost coverage. |
| No gap if a watch was open at the first 404, and was read to the end of its response | Chosen. client-go hides whether a response ended or broke, so the source decodes JSON watches itself. It still assumes that the cache receives etcd's events within the second for which the server keeps the watch. |

A kind recovers when it can be listed at the revision that the other kinds have reached. Listing the present revision was wrong where only a past one needs the webhook.

## Wrong guesses

- A failed webhook was expected to make a gap always. If the objects are stored in the version that is read, lists work although the cache cannot be filled, and the backfill keeps the kind checked.
- A failed cache was expected to refuse watches. One that meets an inconvertible object after its start stays ready and silent, and a list then waits for it. So a custom kind is backfilled after 2.5 s without progress, whatever its watches say.

## Cost

The aim was a gap within 2 s. With such a silent cache the next alert took 9.8 to 10.6 s in six runs on a busy machine: 2.5 s for the stall, 3 s for the list, 1 s until the agent connects again, a load, and a bookmark.
Shorter timeouts would make a gap of a slow webhook. The start and the end of a gap each cost a load of the cluster.
The other kinds cannot continue meanwhile, because any hole may be a commit of the silent kind. `TestOpenBugHungConversionWebhookDelaysOtherKinds` is the expected failure.

Connecting again at once after the failure gave 9.4 to 9.9 s in three runs on a busy machine, and was not kept. The two timeouts alone exceed the promised 5 s, so a fix must shorten them and also drop the kind without a load.
