# A trial restore paged the real receivers

**Found by** an independent tester (a model).

**How it showed.** A backup of a fleet's cell was restored on other addresses. It sent a critical `cluster-unchecked` page for a cluster that was
current, which the real cell could not resolve.

**Cause.** Only admission and the status depended on the directory's confirmation.

**Fix.** A restored instance delivers nothing, not even a watchdog, before it has asked the directory or while that refuses it. If the directory does
not answer, it delivers, because it may be the real cell with unchecked clusters.

**Tests.** `TestTrialRestoreSendsNothing` and `TestRestoredInstanceIsATrialUnlessTheDirectoryIsUnavailable`.

**Cost.** A real restore on other addresses is silent until `cells add`; its missing watchdog shows that. A cell outside a fleet cannot tell a trial.
