# A drain left the page of an expected cluster open

- **Found by** an independent tester (a model).
- **Symptom.** The page never resolved. Without one configuration, the fleet also became `current`.
- **Cause.** The drain looked at ledgers and records, and a cluster that has never reported has neither.
- **Fix.** A cell whose own configuration expects such a cluster is not drained. With one configuration, the directory's cell expects it once its home is closed, and the drain waits for the home's resolution.
- **Test.** `TestDrainKeepsAnExpectedClusterAndResolvesItsIncident`.
- **Cost.** `expected_clusters` in a cell's load. The first page resolves as `moved`, and the directory's cell opens another.
