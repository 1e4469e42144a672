# The last writes of a deleted kind were skipped (partly open)

**Found by** a review of the known limits by a model.

**How it showed.** If the API server's cache of a custom kind lagged when its definition was deleted, the watch ended without the last events, and no gap said so.

**Cause.** A watch that lasted until its end was taken as proof that it had delivered everything.

**Fix.** The API server deletes every object before their definition. The merger now always counts the objects. If one remains at the deletion, and a revision is unexplained, the kind gets a coverage gap.

**Remaining.** A cache that stops while the kind has no object. Two histories then give the agent the same responses: in one, two unexplained revisions are writes of Events. In the other they create and delete an object of the kind, which no request can list any more.
Only a gap at nearly every deletion of a definition would cover both, at the cost of two loads of the cluster each.

**Test.** The case "lacks the deletion of an object" in `internal/source/kube/apiserver`. `TestOpenBugLastWritesOfALaggingCacheAreSkipped` in `internal/source/kube/merge` shows the remainder.

**Cost.** A definition whose finalizer was removed by hand, so that its objects stay in etcd, now gets that gap too.
