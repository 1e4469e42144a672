# A client of several clusters crashed while a cell was down

- **Found by** CI, once, in `TestMigration` of `test/cells`.
- **Symptom.** A nil pointer dereference in `refreshRoutes` ended the program that used the Go client.
- **Cause.** The function published the address of its parameter `cluster`, and then assigned `""` to it. A concurrent call read the new string's pointer with the old string's length. No test under the race detector refreshed the routes of several clusters at once.
- **Fix.** The published variable is never assigned.
- **Test.** `TestConcurrentRouteRefreshesDoNotModifyThePublishedCluster`.
- **Cost.** None.
