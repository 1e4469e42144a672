# The test of placement failed once under injected stalls

- **Found by** a developer (a model), in 1 of 30 runs with random pauses of the processes, and none of 28 without. **Not fixed.**
- **Symptom.** `TestNewClustersGoToTheirPinOrTheLeastLoadedCell` found 5 and 1 clusters in two cells instead of 3 and 3.
- **Likely cause,** from reading: `ListLoads` omits a cell for `loadRetryInterval` after it has missed the timeout of a second. That is intended, and the test assumes that every cell answers.
