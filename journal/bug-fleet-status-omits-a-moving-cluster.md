# The fleet's status omitted a cluster that moved during the request

- **Found by** an independent tester (a model).
- **Symptom.** `status --fleet --exit-code` exited with 0 while a cluster had a gap.
- **Cause.** The target answered before the cluster arrived, and the source after it had left.
- **Fix.** Before it answers `current`, the node asks every cell again, and lists the clusters of both rounds. Only a cluster that makes a whole move within each round can still be missed.
- **Test.** `TestFleetStatusListsAClusterThatMovesDuringTheRequest`.
- **Cost.** The status of a healthy fleet takes two requests to each cell instead of one.
