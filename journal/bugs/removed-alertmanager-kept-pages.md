# A removed Alertmanager kept pages after a move or a restore

- **Found by** tests with real cells and clustered Alertmanagers.
- **Symptom.** An alert fired at the removed instance for ten years, and made its peers page again.
- **Cause.** A removal knew only the events of its own cell from before it. A move took the incident away, and a restore lost the event.
- **Fix.** A handover carries the removals that await a resolution, with each incident's labels there. In the week after a restore, a removal also lists the instance's alerts, and ends those from before the restore once their incident is neither open nor can reopen.
- **Tests.** `TestRemovedInstanceGetsTheResolutionFromTheNewCellOfACluster`, `TestRemovedInstanceEndsThePageThatARestoreHasLost`.
- **Cost.** The new cell also posts the resolutions of its other open incidents to that instance, which ignores them.
