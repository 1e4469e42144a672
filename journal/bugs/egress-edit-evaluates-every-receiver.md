# An edit of one tenant's egress port evaluated every receiver

**Found** by a test of the [comparison of senders' ports](open-sender-ignored-ports.md) on a real API server. With 2,000 tenants, 200 edits delayed another tenant's page by 14 to 22 s, against 1.1 s before that change.

**Cause.** Every receiver read one summary with the limits of all senders.

**Fix.** A receiver reads that summary through a second query, which drops the senders that cannot use its ports. A scan of all senders for each set of ports was not built, since it is quadratic.

**Still open:** an edit that concerns an admitted port evaluates each receiver that admits it, whose verdict it can change. Each distinct set of admitted ports also costs one pass over the groups.

**Test.** `TestEditOfAnEgressPortThatNobodyAdmitsEvaluatesNoReceiver` in `internal/source/kube/adapters`.

**Cost.** One more index entry for each receiver in a cluster with limited or confined senders.
