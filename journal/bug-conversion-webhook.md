# One failing conversion webhook stopped all checking

**Found by** an independent tester (a model).

**Symptom.** Kueue's storage version changed while its conversion webhook was down. The agent loaded the cluster again and again, so it read `source-silent`, and an over-commit had no alert.

**Cause.** Only a missing permission made a custom kind unreadable. Any other failure of its list failed the whole load.

**Fix.** The API server source remembers a kind whose list failed in its webhook, and reports it as unreadable until a whole list succeeds. That is a coverage gap.
The gaps of unreadable volumes, role bindings and the queues of Volcano and KAI now also name their rules, so that their absence is not taken for a repair.

**Test.** `TestKindIsUnreadableWhileItsConversionWebhookFails` in `internal/source/kube/apiserver`, and `TestGapOfUnreadableKindNamesItsRules` in `internal/source/kube/adapters`.

**Cost.** One list of that kind every 15 s while the webhook fails.
