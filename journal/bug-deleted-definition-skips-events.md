# Writes just before the deletion of their definition were skipped

**Found by** a developer (a model), and reproduced on a real API server.

**Symptom.** A Reservation over-committed a card, and its definition was deleted. There was neither an alert nor a lost window.

| Trigger | Cause | Fix |
|---|---|---|
| Another definition was deleted just before, as in an uninstallation | That restarted the watches, and discarded what they had delivered. The new watch got status 404. | The delivered events of custom kinds outlast the restart, so the write alerts. |
| The agent was paused | On status 404 it took the kind as complete up to the deletion. | That is a lost window, unless a watch was open then or every revision in between is another kind's. |

An independent tester (a model) found the second case for a definition that serves no version which the agent reads. The same fix covers it.

**Tests.** `TestDeliveredEventOutlastsTheDeletionOfAnotherDefinition` in `internal/source/kube`, and `TestUnwatchedDeletionOfDefinitionLosesHistory` in its `apiserver`. Both fail without their fix.

**Cost.** That lost window includes the commits of all other kinds during the pause. A tester (a model) showed that their violations, which used to alert, are then lost even if the
definition never had an object. The agent cannot know that. The fix stays, because checking those commits would let an unread violation among them read `clear`.

**Still open.** A watch counts as open for its 3 s, and the API server keeps it for a second after the deletion. If it is cut off, or lags by more, its events are still skipped.
Only a bookmark would prove otherwise, and one is not due within that second. Requiring it would lose a window at ordinary uninstallations.
The expected failure is `TestOpenBugEventBeforeTheDeletionOfItsDefinitionIsSkipped`.

**Later.** Both the lost window and the skipped events are now [a coverage gap](failed-custom-kinds.md). The tests of `apiserver` that are named here gave way to `TestDeletionOfDefinitionNeedsAWatchThatLastsUntilItsEnd`.
